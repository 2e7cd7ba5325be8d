# The retry of a half-listed upload got 200

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** 30 of its 60 frames were never listed.

**Cause.** A segment's whole duration was credited to the upload that it ended in.

**Fix.** The group counts segments, each of which is of one upload. See [the record of uploads](upload-fates.md).

**Test.** The transcript `uploads.txt`, in the playlist package.

**Cost.** It is given with that design.
