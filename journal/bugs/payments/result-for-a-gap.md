# A result for a gap went unpaid when the ledger was slow

**Found by** the audit of `many-gateways-squeezed` at full size: 9 of 157,587 earned tickets were void. Seven are this bug. The other two are [the audit's mistake](starved-worker-misleads-audit.md).
Release 0855db6f has it too: the tests below fail there in the same way.

**How it shows.** Two attempts, of four and three void tickets, went the same way. Times are from the last byte of the first. The gateway's reasons are inferred from the code, and the test below takes the same course.

| ms | What happened |
|---|---|
| 4,813 | A starved worker makes its results. Two other workers have made the same |
| by 5,654 | The gateway cancels the tasks and ends the link, so that it can propose a listing. The tickets are made void, to be replaced once the results are handed in |
| 7,343 | The ledger has not answered. The gateway tells the publisher so, and the position becomes a gap |
| about 9,000 | The worker is linked again, and is repaid for another channel's results. It is not asked for these |
| 27,600 | The run ends |

**Causes.** The record shows the first. Reading the code around it showed two more, which tests then confirmed.

1. A result is not asked for while its listing may be committing. Only the answer to the gateway's own proposal ended that wait, so a gateway that got none waited until 30 s after the segment's end. If it or the worker stopped meanwhile, the pay was lost.
   Past the 30 s it erred the other way: it took a listing that did stand for none, and would have paid a copy.
2. A result that comes after a proposal may be a copy, so it takes 20 in time to pay for it. When the proposal then became a gap, nobody gave those back.
3. News of a gap cleared that suspicion only for tasks on living links. One whose link had ended kept it.

A quick ledger hides all three, since a proposal is then decided in milliseconds, and is hardly ever a gap.

**Cure.** The gateway already read the playlist after a lost answer, for its bill. It now tells the scheduler what it read. And a gap is a fact about the segment, and no longer a mark that is cleared task by task:
every result for it is earned, and those that were taken for possible copies are counted again.

**Wrong guess.** The lab delays a worker's results by its round trip, but not the close of its link. That was suspected first. This scenario has no round trip, so that code never ran.

**What is left.** If the playlist cannot be read within a minute, or no longer shows the position, the wait of 30 s still applies.
A result that comes between a proposal that the ledger refuses as stale and the one that it takes counted as late too, which was [mended later](result-after-a-refused-proposal.md).

**Tests.** `TestResultIsAskedForOnceThePlaylistShowsADecisionThatItsGatewayNeverHeard`, in `e2e`, for the first cause. `TestResultIsEarnedIfItsProposedListingBecomesAGap`, in the scheduler, for the others: three of its four orders failed before.
