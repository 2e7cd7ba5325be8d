# A retry after 35 s was listed and billed twice

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** The newest upload was sent again after 40 s, and usage was 14 s for 12.

**Cause.** The group forgot uploads with the playlist's last entry.

**Fix.** They have a timer of their own, of ten minutes. See [the record of uploads](upload-fates.md).

**Test.** The transcript `uploads.txt`, in the playlist package.

**Cost.** It is given with that design.
