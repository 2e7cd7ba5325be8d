# Frames of an upload that got 200 were never listed

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** With files of 3 s, the last second of every other one was lost when the gateway died, or the uploader moved.

**Cause.** A remainder under 1.5 s waited in the gateway's memory for the next upload.

**Fix.** A segment ends with each upload. See [the record of uploads](upload-fates.md).

**Test.** `TestAllOfAnUploadOfAnyLengthIsListedBeforeItsAnswer` and `TestAllOfAStreamedUploadIsListedBeforeItsAnswer`.

**Cost.** It is given with that design.
