# A restarted uploader's files got 200 and were not shown

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** Another programme on the same slate lost 6 uploads, and a repeated file lost 16 after it moved.

**Cause.** An upload was known by its first picture, and a restart at the same gateway did not clear the group's list.

**Fix.** An upload is known by all of its bytes, and each new numbering is a new sender to the group. The same bytes under the same numbers, within the first eight, are still a retry: nothing can tell them from one. See [the record of uploads](upload-fates.md).

**Test.** The transcript `uploads.txt`, in the playlist package.

**Cost.** It is given with that design.
