# An unfinished check was forgotten while the referee was busy

**Found by** a model's reading of [the fix for an absent referee](unfinished-check-frees-cheat.md), which left it as a known bug.

**How it showed.** A gateway let go of a [doubt](../../decisions/checks/doubts.md) after 30 s, or once 128 were waiting, and filed it only if no referee was connected or one had failed on it. So while the referee stayed busy, a wrong output whose check had not finished kept its ticket, and was never judged.

**Cause.** The gateway took a referee's presence to mean that the doubt would be heard. Filing had been turned down because a busy referee would get more than it can hear. But the docket already keeps only a sample, and a referee hears it only in its spare time.

**Fix.** Whatever the reason, a doubt that a gateway lets go of unheard is offered to the docket, under the same limits. It still accuses nobody and bars nothing.

**Tests.** `TestADoubtOutlastsABusyReferee` and `TestDoubtsThatAreTooManyToHoldOutlastABusyReferee`, in `internal/gateway/scheduler`.

**Cost.** While referees are short, each gateway may send each ledger node 32 MiB at once and then 1 MiB a second, as it does when there is none. An honest worker that retires with a doubt on file waits for its bond until the ruling, or for a day.
These runs were on three cores, which other tests shared at times:

| Run | Before | After |
|---|---|---|
| `overload` at a tenth of its size | Nothing filed, and 0.913 of capacity listed | Nothing filed, and 0.911 |
| The same, with every job checked and a referee of one slot | Nothing filed, and 0.454 listed. A commit took 12 ms | About 2,100 doubts on each node, and 0.454. A commit took 24 ms |
| `narrow-gateways` with six channels, every job checked, workers that freeze, and a referee of one slot on 8 Mbit/s. Gaps among 240 segments, on four seeds | 8, 2, 23 and 7 | 36, 27, 3 and 0 |

The last varies too much to show a difference, or to rule one out. Filings share a gateway's link with its segments.
