# Tests that had been eased after they failed

**Found by** a model's reading of this journal and of the tests' history. Each old form was tried on today's code.

| Test | Had been eased by | Now |
|---|---|---|
| The scenario `gateway-cut` | Second purchases from 5% of results to 48 cases, or 8% | Put back. The system was at fault, and [is fixed](../payments/bought-twice-after-a-pause.md): 12 runs had 6 to 8 cases, where they had 46 to 48 |
| The audit's life of a task | 11 s to 15 s, when a worker was given 8 s to answer a cancel | Put back. The audit adds 4 s for recovery wherever it excuses a void, so 11 already covered the product's 14 s and a report. The 15 scenarios of the true build and two of `random-faults` pass. The later rule on books that wait keeps its 19 s |
| `TestReplacingANode` | Retrying the addition of a node | Put back. It passed 150 times with the race detector on a crowded machine. Its one failure was never traced, and did not come again |
| The allowance `check_elsewhere` | Being merged into two others, which lost its bound of 0 | Put back, with the bound in all three scenarios. It forgives nothing that those two did not |
| The viewer of the fault tests | Trying every gateway twice | A gateway that is ready before and after, in one process, must answer the first request |
| A gateway that has lost its workers | A sleep, and passing with no listing if a job had started | A second test has no sleep, and requires the listing. It did not catch a build that never lets go of a segment, which the first does, so both stay. Where a job had started, the first now requires that no other gateway bought it |
| A result just after 6 s | Its segment could get no worker, and then proved nothing | It is the first at a gateway of its own, where it must get one |
| The playlist link's helper | Retrying whenever the group did not answer | It never retries. See below |
| A withdrawal of a whole deposit | Retrying after any failure | Only if the ledger names another deposit than the one that was read, as gateways spend it |
| The SRT replay | Looking only for a line in the log | It also requires that nothing was bought |

## Where the old form was wrong

**A lost fleet.** It had left 10 and 6 workers of 30, and then 10 and 9. Between the two, the stated cost of a lone 240p rose from 0.106 of a core to 0.19, by a fit to real video.
So the lowest renditions took 51% of those 6, and take 61% of these 9: the later test is the harder. It now also requires that 8 and 7 lose no segment.
With 6 they take 92% before checks. Waits then grew to 5 s, which was [the system's fault](../scheduling/hedges-fed-a-backlog.md). They now stay under the test's 3 s, but take 18 s to settle, and not its 6 s.
`TestAFleetThatBarelyFitsTheLowestRenditionsRecoversQuickly` has that case with its old limits, and is marked as failing.

**Split votes.** In 900 runs of the test of a deposed leader, every call that took over 1.5 s had four or five elections, and three calls timed out at 2.5 s. Candidates draw one of four ticks, and simulated nodes tick together, so votes split often.
No promise bounds an election, and a gateway tries again too. The first stricter helper wanted two elections in each try, and failed once in 40 runs: a client that has timed out refuses at once until it hears a leader.
All that was wrong: it was [a fault of the elections](../ledger/votes-split-again.md), which a full run then showed in a call that the helper does not make.

**A starved gateway** had to keep 320 of 400 channels, and then 200, under delays eight times as long. A reading had changed from one lag to a segment's eight, so the starvation is the same, and the gateway now sheds more on purpose: the shallow cut had left gaps.
The bound is two-sided, so neither is looser. The test now has three depths, among them a cut to 320, and the old figures, which shed nobody.

**The console's tests** ignore only the alert of a nearly full disk, which is the test machine's own and has its own test. **The test of an outage** reads each picture's number back from the output, and so needs the bits; it asserts order and timing, with its old tolerance.
**The shaper's tests** try until a link is at its best, and test the lab and not the product. These three stay.
**A real gateway that is short of CPU** had lost its test for a while, and has one in `TestAGatewayThatIsShortOfCPURefusesStartsAndSaysSo`.

## Not put back

| | Why |
|---|---|
| The small `narrow-gateways` allows 7 gaps of 28 | It never allowed fewer. Four channels are admitted before anything shows that only three fit. Of 13 runs, ten had no gap, and the others 1, 5 and 6 on crowded cores, so the 3 of the full scenario would not hold |
| The audit's page says that a starved worker can cause findings of P8 or P10 | It still can: [late results go unpaid](../payments/silent-worker-loses-pay.md) |
| A read may come 500 ms after a gap is due | The scenario `strangers` still used it, once in 15 scenarios |
| A lossy line adds three of TCP's timeouts to a message | The record has when a result was sent, and not when it arrived |

**Cost.** The scheduler's tests take about 2 s longer.

## Two tests that failed by chance in a full run

- The broken build that ignores the structural check once listed no garbage at all. An accused worker's other outputs are now held back, so five lucky samples hid all five cheats. That build now takes no sample either, and listed 100 to 120 malformed outputs in each of six runs. Its scenario and assertion are unchanged.
- The bare SRT caller once took gosrt's first acknowledgement for the reply to its handshake. It now passes over it, as a real caller does.
