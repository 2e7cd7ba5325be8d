# A retry said `listed` of an upload that was `partial`

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** The retry at another gateway said `listed`, though all four rungs were missing.

**Cause.** That gateway never looked at the entry.

**Fix.** The outcome is recorded. See [the record of uploads](upload-fates.md).

**Test.** The transcript `uploads.txt`, in the playlist package.

**Cost.** It is given with that design.
