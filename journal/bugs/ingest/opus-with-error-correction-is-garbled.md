# After a loss, a browser's sound was garbled for seconds

**Found by** a check of sync with a rising tone. For 3 to 5 s after some packets were lost, Chromium's tone stood still at a multiple of 50 Hz. I first took that for a frozen picture, and then for a fault of the check.

**Cause.** The answer echoed `useinbandfec=1`, so Chromium added forward error correction once it heard of a loss. The own decoder of ffmpeg 5.1, which Debian 12 has, garbles such stereo with no error. Its `libopus`, ffmpeg 9.0.2 and mono are all right. A steady tone hides it.

**Fix.** The answer declines the correction, which nothing here reads. And Opus is decoded by `libopus` wherever ffmpeg was built with it, since a sender by SRT is not asked. That library is therefore no longer replaced by a stub.

**Cost.** Conversion took 2.8% of a core in place of 2.4%, in one run each on a busy machine, with the same delay. Each ffmpeg maps one more small library. A build's identity does not cover it, as no job calls it.

**Tests.** `TestOpusWithErrorCorrectionIsNotGarbled`, which fails with ffmpeg 5.1's own decoder.
