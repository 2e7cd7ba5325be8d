# A post that got 429 was listed

**Found by** an outside test, with ledger nodes 40 ms apart and a caller at three times the limit: 13 of 1,688 refused posts were listed. A caller that obeyed `Retry-After` listed those twice.

**Cause.** The node proposed the post, and then polled the machine every 10 ms with the question that it had asked before proposing. While the command was on its way, another post could fill the limit, and that became the answer. By the time the command was applied, an older post had left the limit's span.

**Fix.** A node's own commands now get their own results from the proposer (`playlink/commit.go`), and the poll is gone. A post that would be refused is still kept out of the log. That early judgement had the same hole for a retry: a read index does not wait for a command that is queued. So a try first waits for any equal command that is on its way.

**The same mistake elsewhere.**

| Caller | Result |
|---|---|
| `Release` | Had it. It could answer "not released" on a passing state, with its command still on its way. It now asks after its command is applied |
| `Adopt`, `Withdraw`, `ConfirmWithdrawal` | They have no refusal to get wrong. They use the same path |
| `Report` | Polls, but answers only success or "not committed". Unchanged |
| Controls, `Forget`, `ResetControl` | Nobody is answered. Unchanged |

**Cost.** None. An answer no longer waits for the next poll, and a lost command fails at once and not after 2 s.

**Tests.** `TestAPostIsTakenOnlyIfItsCallerIsToldSo`, `TestASecondTryIsNotJudgedWhileTheFirstIsOnItsWay`. The first passed without the fix in its early forms. Delaying only the accepting side of each link delayed nothing. And under a steady flood the five accepted posts bunch up and leave the span together, so the race needs them spread out first.
