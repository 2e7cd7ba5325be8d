# A segment that was listed with its sound alone kept no picture

An outside test found it, with real processes.

**Seen.** With `--audio-rendition` and no workers for 24 s, the picture was lost for good.

**Cause.** The gateway makes `audio` itself, so each segment was listed, and only gaps were kept.

**Fix.** A result says when it has no picture, and that segment leaves by the [one exit](../../decisions/recording/one-exit.md). A publisher learns it from `Tombola-No-Picture`.

**Test.** `TestASegmentThatIsListedWithItsSoundAloneIsKept`, and a planted fault in the simulation.
