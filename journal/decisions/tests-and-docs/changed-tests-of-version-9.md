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

## Those that changed with the work on overload and speed

A reader compared the differences since `1ae5ea90` with their authors' list. Nothing was run and no fault was planted for this. The new tests that replace deleted ones were mostly judged by their names.
That reader wrote the store's two changes at the end. Another read the first of them, and found it true to the new design. The second has had no second reading.

### Tests and rules that ask for less

| Change | Why | Verdict |
|---|---|---|
| P10: a purchase at a second gateway is excused by a measured stall of the first, of 200 ms or more during the segment | Nothing tells a gateway whose core was taken from a dead one | Wider. It needs a runnable thread, so a gateway that is stuck by its own fault still fails. But the stall need not be the purchase's cause, and 200 ms is less than a sender waits. The scenarios' limits on `bought_elsewhere` still count these |
| The oracle of the simulation of recordings | [New seeds](../recording/simulating-lost-video.md) | Stricter in five ways: above all, a listed frame is always owed. **Wider in about seven, each of which accepts a real loss or double.** Files of uploaders with no id and the same names may be lost, stored twice, or listed after a stop, if a fault held them up. A sender's unlisted video may be lost while a rival was on air, told or not. So may that of a gateway which missed "recording on". An upload may be stored twice across a suspension |
| `TestAStarvedGatewayShedsThoughItsDelayComesAndGoes` | Admission no longer waits for 3 s, and cuts by what is served | **Weaker.** It required no refusal in the first 5 s, as in a takeover, and then 320 or 200 of 400 channels, within 10. It then took any cut that spared the oldest 120. After this reading it again bounds the cut, at 250 or 220 within 10, and requires no refusal in the first second. The 5 s are gone by design |
| `TestAGatewayGoesBackToWhatItCarriedInOneStep` is gone, with two more tests of what admission remembered | That memory is gone | Weaker by 2 s: the test that is left wants all channels back within 5 s, and not 3 |
| A machine that is full, but keeps up, is not late. The link no longer says how busy it is | The readings changed | Sound. The new behaviour is asserted |
| A gateway is avoided by its mean delay, and for at most 10 s. A link is spared only for seconds. One reading of a queue does not count | [One late timer moved every channel](../gateways/avoiding-slow-gateways.md) | Sound, and as exact. A single freeze of 150 ms is no longer avoided, which is the intent |
| A stopped channel's reader is held for 2 s, and not 750 ms | The product changed | As exact, and parts still have 750 ms |
| The test of a full leader makes all three nodes busy | A late leader now hands its groups to an idle node | Sound, and its mark came off. No test has one busy leader among idle nodes, and asserts a transfer in place of an election |
| Released data may have any standby money, up to each deposit | The comparison raced the cell's first grant | A little looser. The amount is not checked there |
| The lab's senders keep 16 addresses a shard | Real senders keep theirs | Closer to life, but it eases every overloaded scenario. Figures compare only under one lab |
| A table of gap reports is empty after 12 s, and not 6 | It was not on the authors' list | Harmless |

### As strict as before, or stricter

| Change | Why |
|---|---|
| Three tests of how long reads wait for gap reports are gone | So are their timers. Thirteen tests of marks assert that no read lacks a gap that is due, a slow leader and a new gateway included |
| The audit takes tasks for one message only if they have one position too | It made false breaks of P10. The examiner now tells channels apart as well |
| Two tests of cells wait until gateways have read the money group | A channel that a gateway lacks waits for an outage's end. No assertion changed |
| `TestASilentLinkIsReplaced` drops the link's bytes, and has 7 s in place of 60 | A handler that hangs now shows life |
| A test of a short outage closes its link; the models of senders and of a busy ledger follow the product's gap reports and cut-off | The assertions are the same |
| Two showings of one upload get their own dates of arrival; a search's case of a slow gateway is now one with no budget | The assertions and bounds are the same |
| A test of late checks on referees was replaced, and then put back | The rule returned for small sources |
| The store's tests expect a second peer after 200 ms, and not 70 | [The hedge is gone](../gateways/early-copy.md#the-hedge-of-copies-is-gone). Slow peers may now cause no second copy, where two were allowed |
| The store's tests of readers fetch three segments, and not one | The copy follows only a steady reader. The assertions are the same |

## With the fixes to cells, ad breaks, WHIP and restreams

A reader who wrote none of these changes checked them. It found no unlisted loosening, and the audit is untouched.

| Test | Change | Verdict |
|---|---|---|
| WHIP's receiver, the restreamer's world and `verify`'s live playlists | Their fixtures are as real ones are | As strict |
| `TestConsoleTablesSayWhatStatusDoes` | A recorder's row stays, as unknown | As strict |
| `TestRestreamsGetEveryFrameThroughAReconnectAndAGatewaysDeath`, `TestSegmentsThatMoveToANewBroadcastKeepTheirOrder` | They need the last picture, and the seventh segment | Stricter |
| `TestOnlyTheLedgersWordRulesOutAnotherCell`, `TestAChannelHasTheViewersOfItsSecondMostWatchedSegmentAtAllGateways`, `TestAChannelKeepsItsPlaceThroughRefusalsRestartsAndOutages` | They follow the fixes | Each had asserted its bug |
| The tests of breaks, of posts' limits and of floods of cues | A next break has its own event | As strict |
| Those of a WHIP session's URL | A process that has gone gives 503 | Justified |
| `TestChannelsThatWentOffAirComeBackAShareAtATime` | It waits 160 ms, and not 110 | It follows a deliberate change. No test caps the new rise of 12% |
| `TestEveryAcknowledgedPostIsListedOnceInEveryRung` | The seeded story of cues replaced it | **Weaker:** a playlist's end excused all earlier items, and it had no elections. That was mended. The new rule was then widened for one seed of 1,000, **which nobody else has read** |

The same reader found that the simulation of lost video excuses four kinds of loss that the known issues did not name, and that P2 misstated which slow gateways a read waits for. Both are now stated, and neither is cured.
