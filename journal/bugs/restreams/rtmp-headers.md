# RTMP restreams failed for an SPS that is cut short, and their timestamps went to zero at a slate

**Found by** outside tests. The first was reported as `refused`, though the service had accepted.

**Cause.** The library's writer parses an SPS strictly and panics, and stamps every header with 0.

**Fix.** `flv.go` writes the tags, in about 130 lines. H.264's header needs no parsing, and HEVC's uses the parser that ingest has. `onMetaData` now has the size and the frame rate, HEVC's keyframes are marked, and a service may give any stream id.

**Tests.** `TestNewParameterSetsAreDeclaredAtTheirKeyframesTime`, `TestFFmpegDecodesTheTags`, `TestHEVCIsDeclaredAsFFmpegDeclaresIt`.

**Cost.** None.

**Elsewhere.** The MP4 library parses an SPS as strictly, so an MP4 of such a camera's `source` rendition failed. It is now given a padded SPS, and the padding is zeroed in the file (`TestAFileKeepsEveryFrameOfACameraWhoseSPSIsCutShort`). The lab's two uses read only its own footage.
