# An uploaded `EXT-X-ENDLIST` got 200 and ended nothing

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** It did at another gateway, after a restart, and when sent again after an outage.

**Cause.** Only the process that had the broadcast could end it.

**Fix.** Any gateway asks the group to end it, if the last file is that of the uploader on air. See [the record of uploads](upload-fates.md).

**Test.** `TestAnUploadThatBecameAGapStaysOneAtEveryGateway`, and the transcript `retries.txt`.

**Cost.** It is given with that design.
