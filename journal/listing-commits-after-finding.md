# A listing committed after its own check had failed

Found by a model-run test that followed up the known weak points of checks.

## How it showed

An honest result was held up on its line, and the job was hedged to a cheat. Its listing was proposed while the ledger's followers were paused. The honest result came and differed, and a referee found the cheat wrong. The followers woke, and the wrong bytes were first shown 0.9 s after that finding.

## The cause

A proposal cannot be taken back, and it was made while a cancelled copy could still sign a result.

## The fix

Nothing is proposed until every copy that had the trailer has answered, or a referee has made the output. A live worker's answer is awaited for up to 1 s. For a silent one the referee starts at once, beside the retry.
The same mistake was in doubts: a referee's run on an accepted output could end while its listing was on the way. Those now start once it is listed.

Two other cures were weighed. Showing a listing only after a second commit puts a commit more into every slow wait, and moves the window without closing it. Not reading the late result until after the commit would hide the failure and prevent nothing.

**What is left.** When no referee is linked or has room, another operator confirms the output instead. Otherwise one frozen worker and one dead referee would make gaps. If those two workers collude, and the third copy then comes during the commit, the window is still there. `TestTwoColludersAreNotProposedWhileAnHonestCopyIsOnItsWay` shows it, and is marked as expected to fail.

The audit excused any wrong listing whose differing result may have been late. It now does so only if that result may have been lost, or a second worker gave the listed bytes.

## Tests

`TestNothingIsProposedThatACopyOnItsWayCouldDispute` and `TestAMereDoubtWaitsUntilItsOutputIsListed` in `internal/gateway/scheduler`. Four cases in `internal/lab/audit` that showed the old excuse now need the second worker.

## Cost

A hedged job is listed one round trip later, when its cancel is answered. One whose worker froze after the trailer takes a referee's run, or a paid check, and with neither to be had its rendition is left out.
