# One cheat filled the docket, and the next went free

**Found by** a model-run test of the core.

**How it showed.** With the referee away, one cheat on 16 fully checked channels made 4,096 open disputes in 77 s. A second cheat then failed 256 checks. Every node refused those, and it was never convicted. The referee took 1,144 s over the backlog.

**Cause.** [An earlier fix](honest-accused-for-a-day.md) shared out the bytes of evidence, but not the count. The same mistake was in three more places: a gateway with 4,096 filings dropped the oldest, its own record refused the newest, and a referee went strictly by age, with a pause of 250 ms after each ruling.

**Fix.** One rule, in `internal/ledger/docket/share.go`, now says what goes, for the count and for the bytes, on nodes and on gateways: the newest dispute of whoever has most. A referee takes the accused in turn, and does not pause.

Sharing by worker alone was the first plan, and is not enough. The first cheat's checker is party to as many disputes as the cheat, so its share is full, and it could then cheat unseen. A dispute now names its *rival*, and a worker's share is divided among its rivals.
A random sample would cover that too. It was not chosen, because it lets a flood wash out a worker's only offence, and nodes would keep different disputes.

Dropping open disputes had two consequences. A gateway would have held a worker accused for a day over a dispute that the nodes took and then dropped; it now counts its own as open only while a node lists it, after the first minute.
And a full node drops a ruling first, perhaps before a slow peer has copied it. So whoever has a ruling files it again when a node lists the dispute as open.

**Tests.** Those of `internal/ledger/docket/share_test.go`, from `TestOneCheatsDisputesDoNotCrowdOutAnothers` on.

**Cost.** A dispute has one more field, of 32 bytes; older files have none, and count as one rival. A full node goes through its 4,096 records for each new dispute. Bytes whose dispute was crowded out are not barred at other gateways, but their maker is still accused there, so all of its work is checked.

## Two workers that swap parts (a limit)

With no referee, one worker cheats and another checks it until their share is full. Then the second cheats, and is checked by the first. That dispute is not kept, so only the first is convicted.
The wrong bytes are not listed. The second stays accused, so it is caught if it differs from anybody else, or cheats again once a referee is back. The two cannot choose each other as checkers.
`TestTwoWorkersThatFillTheDisputeStoreStayAccusedAndAreHeardAgainstAnyOtherRival` holds it to that.

Other rules for what a pair keeps were tried, with room for 100 of its 1,000 differences. The table has how often, in 20 runs, the second worker's one offence was kept.

| A pair keeps | It came first | In the middle | Last |
|---|---|---|---|
| Its oldest, as now | 20 | 0 | 0 |
| Its newest | 0 | 0 | 20 |
| Both ends | 20 | 0 | 20 |
| A secret sample | 2 | 1 | 4 |

Keeping the newest makes the marked test pass, and only moves the loss. Each further dispute would also cost every node a write. It was not taken.

No rule can do better. Each difference is two signed outputs, and only a referee's run tells which is wrong. So a node acts the same wherever the offence lies. Once a pair has more differences than fit, one is dropped, and that one may be the offence.
The only other way is to have no more differences than fit:

| Idea | Why not |
|---|---|
| Give no work to a worker whose share is full | The honest checker's share is as full as the cheat's, so one cheat could put its checkers out of work |
| Never pair the two again | With two operators nothing is then listed, though both do right. With many, a worker's share is less than one dispute for each rival, and the loss is back |
| Have a third worker say which to keep | It is bought for each difference, and a colluder can outvote the honest party |

All three were [built later](../../decisions/checks/no-referee.md), as rules that begin at a pair's first difference. Each kept a pair's disputes far below the bound. The first and last lost 87% or more of all segments to four damaged sources, and the second lost half or all of a small fleet's.
What was kept instead passes both workers over while others have room. One cheat among 30 then had 8 disputes with its main rival in 90 s, where it had 301. So only in a full or tiny fleet can a pair still fill its share.
