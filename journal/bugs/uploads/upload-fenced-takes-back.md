# A replaced uploader took the channel back

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** With no fault, ffmpeg lost the channel for one file, took it back with the next, and stopped the new encoder.

**Cause.** Nobody remembered why its broadcast had stopped, and ffmpeg does not read answers.

**Fix.** The group remembers a replaced uploader's numbers. See [the rule for starts](../ingest/senders.md).

**Test.** The transcript `senders.txt`, in the playlist package.

**Cost.** It is given with that design.
