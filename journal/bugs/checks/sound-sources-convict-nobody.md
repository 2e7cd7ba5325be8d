# Some sound sources convicted nobody

**Found by** a model's reading of [the search for holes](../../decisions/checks/undefined-pixels.md).

**How it showed.** A colour source with a pixel of Y = U = V = 0 was taken for damaged, so a cheat kept its bond on it.

**Cause.** A referee convicts only where it has shown that honest runs cannot differ. A hole in a picture shows as zero, and in colour the search took every zero for a hole.

**Fix.** Any source with zeros is decoded again into dyed buffers, as grey and RGB already were. A sound zero stays zero, and a hole takes the dye. The recipe did not change.
A mistake here would convict honest workers, so holes were put where the picture is zero anyway, and only dye can show them: in 15 formats, in each frame of a source, and in each frame of an open group of HEVC.
All were found, on ffmpeg 5.1.9 and 9.0.2.

Two kinds of sound source were left: [an open group of H.264 with zeros](open-group-convicts-nobody.md), and [a change of colour](colour-change-convicts-nobody.md).

**Tests.** `TestASoundSourceWithPixelsOfZeroIsNotInDoubt` and `TestAHoleInAnyFrameOfZerosIsInDoubt`, in `internal/worker/engine`.

**Cost.** A dispute over a colour source with zeros takes one more decode, of about twice the source and 100 frames.
