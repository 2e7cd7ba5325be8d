# Three bugs of restores and old disks that were said to have no fix

Each had a proof that the repeat or the old state looks just like a new one. I tried once to refute each. Two proofs were wider than their facts.

## A recorded SRT connection is replayed after a restore

**The claim.** The record of a session was lost, so its replay looks new.

**The attempt.** In SRT the caller chooses the key, and nothing that the listener says enters it, so no handshake can show freshness. A new passphrase at each restore would, but every encoder would have to be set up again. That leaves the record.
The claim covered three cases. The last 250 ms were only the archive's timer: a session now starts a sync at once, which leaves the time of one write. To close that too, a connection would wait for archives, and a hung second disk would keep encoders off the air. Archives of `f416694f` are pruned a day after its upgrade.

**The proof for the rest.** Take two runs with the same files, which lack a stretch of history. In one, the connection came in that stretch. In the other it was first made after the restore. The restored ledger sees the same bytes in both, and must take the second.

**The bound.** The replay is taken once, and is then remembered like any session. `channel rotate-key` ends even that. `TestARecordedConnectionThatNoArchiveHasIsTakenOnlyOnceAfterARestore` and `TestASessionIsWrittenAtOnce` assert it.

## An upload that is retried across a restore is listed again

**The attempt.** The record of uploads could be archived, at 3,000 records a second. But a file is retried because it was under way at the loss, so its record is the one most likely to be missing. Its gateway could remember it, but a retry may go to any, and a restore may follow the loss of all machines. And the answer "listed already" would be false: the restored playlist has leapt past that position, so no viewer can fetch it.

**The proof.** In one run the ledger is lost just before the file's listing is committed, and in the other just after, before any archive has it. The files are the same, and the uploader has no answer in either. The first run must list the retry. Only a listing that waited for archives would tell them apart, and then a second disk could stop all video.

**The bound.** The retried file is listed once more, after the leap, so no position is used twice. A further retry is not listed, at any gateway. `TestAnUploadThatIsRetriedAfterARestoreIsListedOnlyOnceMore` asserts that.

## A node's disk and network file are from when it was the only one

**The claim.** It sees just what a ledger of one sees, which must serve.

**That is false in production.** The archive is on a second disk, which was not rolled back. Each node now keeps its peers' addresses there, in a `.peers` file, and a node whose folder says that it is alone asks them before it serves. `TestANodeWithADiskAndANetworkFileFromWhenItWasAloneConfirmsNothing` passes with the archive kept.
I first wanted to compare the log with the archive's newest entry, which needs no new file. But the node appends its old entries again as it starts, so the second start would have passed. Callers could also send the number of nodes that they know, but a ledger that has shrunk to one would then refuse every caller with an old file.

**The proof for the rest.** If the whole machine is put back, both disks and the file, and no other node reaches it, then every byte that it has and gets is one that it had when it really was alone.

**The bound.** It serves only until another node reaches it. It then sets its log aside and copies theirs, so nothing that they confirmed is undone. `TestAWholeMachineFromWhenItWasAloneServesOnlyUntilItMeetsTheOthersAndUndoesNothingOfTheirs` asserts it.

**Cost.** If a ledger is shrunk to one node, and that stops within a second, it waits for the removed nodes until staff empty the file. Its log says so.

## The last seconds of usage, tickets and disputes

These are lost only with every ledger node's folder. An archive is written after the answer, so to lose nothing, each answer would have to wait for a second disk.

**The attempt.** I built that for disputes, where it looked cheapest: [a filing waits](limits-of-restores-filing-waits.patch) until the node's archive has it. On a busy machine, the median of 100 filings in a row was:

| Disputes in the store | Now | With the wait |
|---|---|---|
| 100 | 4.6 ms | 5.3 ms |
| 1,200 | 4.1 ms | 7.5 ms |

That would do, but I did not keep it, for two reasons that come from reading. Each filing that waits needs a pass of its own over all exhibits, and each pass also copies the evidence that a ruling would have made needless within the second. And if the archives' disks hang, each filing takes the whole 2 s of patience, while a cheat's disputes queue behind it. A ban within 10 s is a promise, and this is not. It needs passes that waiters share, and a way to skip a disk that is known to hang.

**Usage** is a part of each listing, so it has the same proof as the retried upload. Sampling each second would shrink the loss to 1 s, for about 2.5 times the bytes, and a scan of all channels each second under the playlists' lock. I did not try that, or a wait for tickets.

[Checkpoints](one-hand-over.md) do not help with any of these, since they leave out what comes with each segment.
