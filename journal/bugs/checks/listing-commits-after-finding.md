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

When no referee is linked or has room, another operator confirms the output instead. Otherwise one frozen worker and one dead referee would make gaps. At first that left the window open, if those two colluded and the third copy came during the commit.
Now the silent copy has 1 s from its cancel. Then the gateway ends its link, and reads what had come on it, before it proposes. So every receipt that reaches the gateway's machine before a listing stands is compared before that listing is proposed.
A copy whose link had ended had the same window, with no collusion: its worker could [hand it in](../payments/silent-worker-loses-pay.md) during the commit. A model-run test of the core showed that on real processes, in 3 runs of 3.
Such a copy now counts as unanswered, so a referee makes the output. If two operators did instead, it is asked for only once the listing is decided, and is then compared and paid like any late result.
Two colluders can still be listed while an honest copy is cut off, as they can when there is no third copy at all.

The audit excused any wrong listing whose differing result may have been late. It now does so only if that result may have been lost, or a second worker gave the listed bytes.

## Tests

`TestNothingIsProposedThatACopyOnItsWayCouldDispute`, `TestTwoColludersAreNotProposedWhileAnHonestCopyIsOnItsWay`, `TestWithNoRefereeAResultThatComesUntilItsLinkHasEndedStopsTheListing`, `TestARefereeVouchesAgainstACopyWhoseLinkHasEnded`, `TestNoResultIsAskedForWhileItsListingCommits` and `TestAMereDoubtWaitsUntilItsOutputIsListed` in `internal/gateway/scheduler`. Four cases in `internal/lab/audit` that showed the old excuse now need the second worker.

## Cost

A hedged job is listed one round trip later, when its cancel is answered. One whose worker froze or died after the trailer takes a referee's run, or a paid check, and with neither to be had its rendition is left out.
With no referee to be had, it also waits until 1 s after the cancel, and the silent worker must link again.
