# An uploader that restarted after a move lost its first files

**Found by** a model-run test on real processes, in which senders restart and compete while gateways fail.

**How it showed.** An uploader sent files 0 and 1 to one gateway, moved to another, and restarted there. Its new files 0 and 1 got 410, so its first 4 s were never listed.

**Cause.** The second gateway's history began at file 2, so it took a lower number for one that had been overtaken. The group knew better, but was only asked whether those very bytes had a place.

**Fix.** The group also says when the uploader on air has used that number for other bytes. The gateway then treats the file as a restart.

**Test.** `TestAnUploaderThatRestartsAtTheGatewayThatItHadMovedToLosesNoFile`, in `e2e`.

**Cost.** None.
