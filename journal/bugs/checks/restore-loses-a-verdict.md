# A restore lost a verdict, and a recording kept the wrong video

**Found by** a reading of [the cures for half-withdrawn video](half-withdrawn-video.md). It had a marked test.

**Cause.** A referee deleted its verdict once the playlist group had committed the withdrawal. No archive has that group's commands. So a restore before any recorder had heard lost the only copy.

**Fix.** The referee keeps a small file for each withdrawal, with the life of the ledger that took it (`worker/filed.go`). Whenever it meets another life, it repeats them. It notes the new life only after the answer,
so it may be down through any number of restores. It never repeats the conviction, which the archive has, and which staff may have overturned.

| Option | Why not |
|---|---|
| Put wrong outputs in the archive | More code, a new format, and a restore from a bare backup would still lose them |
| Repeat all at each start | Recorders would read every clip of those channels again, at each restart of a referee |
| Keep them for as long as backups are kept | A referee does not know how long that is, and its clock may be wrong. It keeps the newest 10,000 |

**Tests.** `TestAVerdictThatARestoreLosesStillReachesItsRecording` has lost its mark. `TestARefereeRepeatsItsWithdrawalsOnlyToALedgerThatWasRestored` has a referee that is down through two restores.

**Cost.** One more synced file for each verdict, and at most 40 MB of them. A restore together with the loss of the referee's disk still loses a verdict that no recorder has heard.
