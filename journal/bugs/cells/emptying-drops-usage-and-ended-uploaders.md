# Emptying a cell dropped usage and ended uploaders that its archives had

**Found by** an outside test. A channel that had come from the heir since the cell's last hourly backup lost its usage there: 30 s became 4. So did one that was first used and then deleted. An uploader that staff had ended was back on air.

**Cause.** The heir dropped a whole handover unless its broadcast's number was above its own copy's, and no archive had the numbers since its backup.

**Fix.** The archive has [a checkpoint](../../decisions/ledger/one-hand-over.md) after each start. Usage, sessions and ended uploaders are joined, whichever copy is newer.
The checkpoint also has the broadcast's account. So the `broadcast.ended` that follows a restore no longer names whichever account has the channel's name by then, which was a known issue.

**Cost.** An archive gets a few hundred bytes at each start, end, order and verdict.

**Test.** `TestAStoryIsTheSameWithAHandOverAtAnyPoint`, whose channel always comes from its later heir, and whose events are compared with their accounts.
