# A backup took the last positions of a primary that finished in an outage

**Found by** a tester. A fix for another bug had caused it.

**How it showed.** A primary finished while the ledger was down and a backup waited. Its last segments were then neither listed nor gaps: 5 s in the simulation. With no backup they were listed.

**Cause.** `Broadcast.Finish` counts its wait for its segments as the encoder's silence. Its reports got through before its segments did, so the backup went on air, and fenced them. A primary that crashed or fell silent in an outage met the same.

**Fix.** A report says up to which position its process is still offering whole segments. The leader says whether it lacks one of those, and until it has them all, silence is no cue.

| Option | Verdict |
|---|---|
| Do not count the wait as silence | The test passes, but a relay's crash then loses 0.4 s, and a silent primary is fenced as before |
| Report no silence while any segment is in flight | Not built. Slow workers would hold up every failover, until the spares were too old |
| **Wait only for positions that the leader lacks** | Chosen. An opened position is safe from a start |

**Test.** `TestABackupWaitsForALastSegmentThatIsSlowAfterAnOutage`.

**Cost.** One field in a report and one in its answer, neither of them logged. A silent primary whose reports get through, but not its segments, keeps the channel until those are 6 s old.
