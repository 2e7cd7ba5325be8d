# Starved gateways spent their CPU on the channels that they had refused

**Found by** an outside test, which [one cut-off](../../decisions/overload/one-cut-off.md) had passed in only three runs of five.

**How it showed.** Three gateways that used 0.9 of one core were left 0.45. They refused nine channels in ten, still used all that they had, and answered almost no viewer in 2 s.

**Cause.** A refusal that takes seconds strands its position, and only a signed segment can report that.

1. While such a segment waited for its answer, its sender forgot the refusal. The segments behind it went out whole, were slow too, and stranded more positions.
2. A gateway checked a signature for every gap report, before it looked whether it had that report already. A segment that waits for its position repeats its report five times a second. For a whole segment it checked the header first, which has no signature of its own. That was 9 to 12% of the profile, and grew with the queue.

**Fix.** The refusal stands while the report is on its way. A repeated report is dropped unchecked, and a trailer is checked first.

| Build | Runs | Viewers answered in 2 s | Gaps |
|---|---|---|---|
| Before | 5 | 0 to 17% | About 600, in two that were counted |
| The sender's change alone | 2, both profiled | 0; 8% | About 290 in one |
| Both | 2 | **91; 91%** | **16; 3** |

Two runs are few. The first two rows had compilers on neighbouring cores. With 0.55 of the core, one run each of the first and last builds answered 61%, with 237 and 134 gaps, and the audit of the last had two findings, whose record was not kept.

**A wrong guess.** Hundreds of goroutines waited for one lock in each dump, but it was another lock each time. Its holder had only been preempted.

**Tests.** `TestARefusalStandsWhileAStrandedPositionIsBeingReported`, `TestOnlyAReportThatChangesSomethingIsNews`.

**Cost.** One more look into the table for a new report.

**What is left.** Three quarters of the channels are refused for the loss of half of the CPU, and a squeeze of 2 s still refuses channels. `TestASqueezeOfTwoSecondsRefusesNobody` is marked for that.

## `gateway-frozen`

One earlier run had a p99.9 of 3,060 ms, and refused 30 segments. Runs of 30 s on 8 quiet cores show no difference in the wait:

| | p99.9 until listed, ms | Refused, of 18,000 |
|---|---|---|
| `1dcd928f` | 1,620; 2,040; 2,080 | 0; 0; 0 |
| Version 9 | 1,970; 1,850; 1,900; 2,130 | 0; 0; 0; 8 |

Gateways of both builds reach their capacity for 5 s when they take the frozen one's channels. Version 9 cuts sooner, so it refuses a few now and then. A fourth run of the release shared its cores with a compiler, and refused 280.
