# A woken gateway listed uploads a second time

**Found by** a model-run test of leads from reading, with unchanged programs.

**How it showed.** 40 s after `EXT-X-ENDLIST` the playlist opened again with two uploads that it already had, and they were billed again. On air, the same happened to uploads over 64 old.

**Cause.** The group had forgotten them, and nothing asked how long they had lain unread.

**Fix.** Uploads are remembered for ten minutes, and those that lay unread start nothing. See [the rule for starts](../ingest/senders.md).

**Test.** The transcripts `senders.txt` and `uploads.txt`.

**Cost.** It is given with that design.
