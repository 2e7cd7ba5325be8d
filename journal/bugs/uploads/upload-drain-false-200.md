# A drain cut an upload short, and its retry got 200

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** The last 4 or 5 of 60 frames were never listed.

**Cause.** A drain stopped the broadcast in the middle of an upload, and one that lacked under 250 ms passed for whole.

**Fix.** A drain waits up to 5 s for the upload, and the slack is gone. See [the record of uploads](upload-fates.md).

**Test.** `TestAnUploadThatBreaksOffIsNotListedTwice`, and the transcript `uploads.txt`.

**Cost.** It is given with that design.
