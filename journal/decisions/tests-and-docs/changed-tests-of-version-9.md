# The tests that changed for version 9, read again

A second reader, who wrote none of the changes, compared each test, scenario, planted fault and audit rule of `1dcd928f` with what it has become, [as for version 8](changed-tests-of-version-8.md).
The whole difference was read, about 5,300 lines, and the heirs of the 12 tests whose names are gone were looked for by hand. Three faults were planted where reading left a doubt. The end-to-end tests and the scenarios were not run for this.

## Strictness that was lost

| Change | What it let through | Now |
|---|---|---|
| A gateway's test expects a suspended channel's kept source to be passed on, where it expected a refusal | A regression. The recorder knew when a suspension came, but not that it lasted. So whoever had a suspended channel's key could have new video stored | Mended: no stretch of recording covers a suspension, and under version 8 the gateway refuses again. Under version 9, a publisher that lies about its ages can still date video before the suspension. The release refused that |
| The report's `gaps` leaves out segments that were listed but never seen, and the old figure is `lost` | Two simulated scenarios of rungs on demand kept `gaps` as their target. The other 15 files moved to `lost` with the same bounds | Both now bound `lost` |
| `TestAStoppingGatewayWaitsForAnUploadThatWasPassedToIt` went with the second forwarder | With the wait in `AwaitAnswers` removed, the tests of uploads passed | It is back, as `TestAStoppingGatewayWaitsForAnUploadThatIsArriving`, which fails with that fault |
| A sender now learns its terms from refusals too, and its test says so | Under version 8, only `encoder.keep` holds an ended sender to its old terms. With that line removed, the tests of kept sources in `ingest` passed | A new test of funds that run out fails with that fault |

## The audit and the lab

| Change | Why | Verdict |
|---|---|---|
| P7: `ban_without_ledger` applies with no declared fault | A starved ledger draws no rounds | Wider, but sound: it takes the most time that the rounds allow. A bug that stopped the rounds would be excused too, so five scenario files' `excused.P7: {max: 0}` matters, and is unchanged. The rule on tasks after 10 s is untouched. Two new planted records break the two rules |
| P6: the last inspection waits up to 60 s for books that cells hold | It was taken before the hand-over | No rule changed, and a book that is still missing fails. A hand-over may now take that long unseen |
| The firewall forgets a reset connection after 15 s, and not 120 s | Its table filled | A stray packet may cross a cut. A full table now makes the run unsound |
| Two new rules of P11, for kept sources | They had no audit | A broken build must break both. No older rule is let off |

## Tests that ask for less

| Test | Why | Verdict |
|---|---|---|
| `eventually` counts its 90 s from the last stall of 70 ms, for 6 min at most | Stalls of the host failed tests | Looser: on a busy machine every such wait may take 6 min. Each must still end |
| A channel is placed four rounds after a cell's death, and not at once | The ledger takes that long to miss a cell | The test was wrong |
| Replays need over 500 states, and not 1,000 | A cell's log has 793 | Harmless. The older logs are fixed files of 2,000 or more |
| Sources are offered whatever refused them, unless their sender has never paid | [One exit](../recording/one-exit.md) | The decision moved to the recorder, with a table of [orders](../recording/dated-orders.md). The old table of places is kept for undated sources. A dated one of a broadcast that never was has no case |
| "No lease" became "no lease that covers this channel", in two tests | A takedown closes only its channel | Sound. A retired engine must still end the whole lease |
| Doubling a worker's rate may change its salt; a stuck gateway holds only the round that it names; `/watch` of another cell is passed on | Each asserted a bug | Sound, and the new behaviour is asserted |
| An end's answer is not checked for `Suspended`, and one test of orders runs only under version 8 | Only the catalog counts ends | Sound. The refused start is checked under both versions |
| A passed upload's age is the largest of its tries | A starved gateway is tried again | Sound |
| A slate's image may be over four times as wide as high, or the reverse | The manual allows banners | Sound. Its size after padding is asserted |
| Three tests of recorders, one of withdrawals before `finalize`, and a line about a gateway, are gone. A restored backup of version 7 resumes | Versions 6 and 7 are no longer served | Sound. Their stored data must still open and replay |

## As strict as before, or stricter

| Change | Why |
|---|---|
| The cells' planted faults search 200 seeds of a named plan, and not one seed 1,000 times | [Seeds now replay](../ledger/replaying-the-cells-simulation.md). All 19 remain with their promises, and two are new. The one of a restore's seeds now removes both guards. It no longer runs under `-short`, but does under `-race` |
| The move between engines counts accusations, and not dispute tasks | Doubts are such tasks too. With engines compared on purpose, it fails |
| Tests of low latency name a check rate of 5% | [The default is now every job](../checks/low-latency-checks-every-job.md). Their workload is what it was, so the players' tests do not try that default |
| Eight marks came off | Each test still asserts that its bug is gone |
| The fleet of another recipe is a build with another preset | The last release has this recipe |
| A replayed start is refused as fenced after a restore | Its nonce is kept. Under another nonce it is still refused as a replay |
| Recorders' disks hold 303 files, and not 295, within the same 5 | Segments are spooled at once while the store is behind |
| A low-latency playlist with no parts has `PART-HOLD-BACK` | Shaka needs it. Two tests still compare every byte |
| The test of missed restores waits for refunds, and a test of posts names the sealed items | No assertion changed |
| Workers get no new seed after a cell's reset | A backup may be older than a cell |
| The witnesses' simulation gains a story before its seeds | They had ceased to catch a planted fault |
| Tests of evidence set its limit, and not the disk's; frozen formats clear an expiry; a console test clicks its own button; a refusal names `ledger resume`; payouts are read from a new list; versions are one higher | The assertions and hashes are the same |

Two more changed later, and another reader found both as strict. `TestNoBroadcastBeginsBetweenARestoreAndItsRelease` looks for `ledger resume` in the refusal, which used to name `ledger release`. And [a test of takeovers](../../bugs/tests-and-docs/check-reached-the-engine-first.md) waits for four held renditions, which checks alone could still supply if all four were sampled.
