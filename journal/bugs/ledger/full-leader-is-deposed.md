# A leader that is short of CPU is deposed while it works

**Found by** runs of `many-gateways-squeezed`, whose leaders changed for up to 21 s after a squeeze.

**How it showed.** Three ledger nodes share 0.14 of a core. The leader falls silent for over 400 ms now and then, though it is working. A follower stands, and every gateway sends its open commands and watches to a node that is just as short. In one run the wait at the leader went from 1.2 to 1.9 s at that change.

**Cause.** Followers take any silence of 400 ms for a failure.

**Fix.** A follower waits up to 1.5 s longer for a leader that says that its CPU is 90% busy, and that has lately missed ticks. Each missed tick past the fourth earns eight, and each punctual hello takes one away.

[An earlier attempt](../../decisions/ledger/recovery-from-overload.md) went by the time between hellos. That no longer works: a node that has frozen greets at once, so the interval may look normal. A hello carries its sender's count of ticks, which shows the loss whenever it is sent.
That attempt also found that patience alone does not help a collapsed ledger. It still does not. With [the cut-off](../../decisions/ledger/cut-off.md), a ledger stays at its limit for as long as a shortage lasts, and an election there is what tips it over.

**Tests.** `TestAFullLeaderIsNotDeposedWhileItWorksThroughABacklog` fails without the fix. It had come to fail for another reason too: only its leader was busy, so that node handed its groups to an idle peer at its first freeze, as it should. Now all three are busy. `TestOnlyALeaderThatIsStarvedAndLateIsWaitedFor` bounds the cost.

**Cost.** A leader that dies while it is starved and late is replaced after up to 2 s, and not 0.5 s.

**Left.** The first silence of a sudden shortage has earned no patience, so the leader often changes once as it begins.
