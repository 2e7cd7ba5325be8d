# A refused uploader closed the first one's playlist

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** A second ffmpeg sent MPEG-2, every file was refused, and its closing playlist ended the other's broadcast.

**Cause.** Any `EXT-X-ENDLIST` was obeyed but that of a known rival, which a malformed sender never became.

**Fix.** A closing playlist that does not end with the current sender's newest file waits until that sender's next is due, and gets 409 if it comes. At another gateway the group compares the numbers. See [the rule for starts](../ingest/senders.md).

**Test.** `TestARefusedUploadersClosingPlaylistEndsNothing`.

**Cost.** It is given with that design.
