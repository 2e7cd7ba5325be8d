# Some sound sources convict nobody

**Found by** a model's reading of [the search for holes](undefined-pixels.md).

**How it shows.** A colour source with a pixel of Y = U = V = 0 is taken for damaged, so a cheat keeps its bond on it. The same goes for colour tags that change within a segment, and for grey or RGB with true black in an open group.

**Cause.** A referee convicts only where it has shown that honest runs cannot differ. A hole in a picture shows as zero, and the search cannot always tell that from a sound zero.

**Why it stays.** For grey and RGB, a second decode into dyed buffers tells them apart, and the same might serve for colour. It was not tried. Dyeing depends on how each version of ffmpeg reuses its buffers, took four tries to get right, and a mistake convicts honest workers.
A cheat cannot choose such a source, and once a referee has met one, every job of that channel is checked for a minute. A source with real damage can never convict.

**Test.** `TestASoundSourceWithPixelsOfZeroIsNotInDoubt`, in `internal/worker/engine`, is marked as expected to fail.
