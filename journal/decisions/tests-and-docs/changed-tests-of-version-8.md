# The tests that changed for version 8, read again

A change can pass by weakening the test that would have caught it. So a second reader, who wrote none of the changes, compared each test, scenario and audit rule of `6ed46092` with what it has become.

Tests were matched function by function, with names blanked out, so that renames and moves showed nothing. That left about 1,750 lines of difference, which were all read, and 25 tests with no match, whose heirs were looked for by hand.
The method does not see a changed type, or a line added to a fake, unless that skips, waits or returns.

## Strictness that was lost, and is back

| Change | What it let through | Now |
|---|---|---|
| The audit took the gateways of all cells for a channel's own | A pause in cell 2 excused a second purchase, a late gap, a lost copy or a lost segment in cell 1 | Only the channel's own cell counts |
| It took any outage of the money group for one of the ledger | For the whole outage, a cell on its own nodes was excused second purchases, unwanted rungs, lost charges and late bans. That is when it promises to go on | The outage counts for 4 s after each end, and after 330 s. A verdict needs a path to the money group or to the cell, and not to both |
| It took a cut from the cell, and one from the money group, for the same | Each excused what only the other had to carry | A void or a conviction needs the money group. A charge needs the cell |
| `demand_unknown` had no bound in `on-demand` | A wider excuse would have passed unseen | At most 64. Five runs had 6 to 9. The lab starts 3 s after its setup and a leader is new for 4 s, so chance can give about 60 |
| `TestASenderThatBringsARefusedSegmentBackIsNotRefusedAgain` became a test of one helper | With the call of that helper removed, every test of `peers` passed | It is back, on `ReferIfAvoided` |

The audit's 14 new cases are in `cells_test.go`, and 13 fail under the old rules. With one cell the new rules are the old ones, but for `hide-money`.
`cell-lost` and `cells-without-money` passed three times with their own seed, and once with each of two others. Neither used an allowance that was narrowed, but for `void_not_filed` after a gateway's death.
The long scenarios with cells, and `cell-cut-off`, were not run under the new rules.

The audit still excuses more than it might in two places. On cell 0, `mute-group` and `hide-money` count as faults of the playlist groups too, as `mute-group` did before. And any outage of the money group excuses a segment that is lost near a gateway's death, since a restarted node waits for it.

## Tests that passed, and now ask for less

Each follows a decision that the changelog or the limits state.

| Test | Why | Verdict |
|---|---|---|
| The last of three gateways served in an outage, and must now answer 503 | [Takedowns need most gateways](../viewers/takedowns-by-majority.md) | A trade of availability for a promise. The new test is exact |
| Three tests of `lifeline`, and one of which gateways are awaited, are gone | The same. They went with their mechanisms | `witness` has a simulation and planted faults in their place |
| With wrapped numbers and reset timestamps, order and gaps are no longer asserted. Four tests are gone, and one has lost its wrap | [Laps are no longer guessed](../ingest/uploads-without-laps.md) | A real loss for that one kind of uploader. Its simulation now checks only that no file is refused or listed twice. All other kinds keep every rule |
| Two senders that nothing tells apart were both refused | The same | Each number is still listed once, but from either |
| A released backup's next position, gaps and state are not compared after a restore | Every load now leaps | Sound. The backup's own playlists are compared, and the leap must pass them |
| A refuted part counts as withdrawn if an earlier one is | The playlist group withdraws the later with the earlier | Sound |
| A lost cell's recording may leap once, and lack its last 3 s | New fault | Counted as `lost_with_cell`, and only if it is marked as lost |

## Marked tests that became limits

These failed in the release, on purpose. Their bugs are not cured: [the limits](../../../docs/reference/limits.md) state them, and a passing test holds each to a bound.

| Was expected to fail | Now asserts |
|---|---|
| Three, of a segment in a frozen gateway | It is a gap once the gateway wakes or the next comes, and is never inserted |
| Five, of checks and late results | What is withdrawn, checked or paid in each case |
| Four, of failovers between slow senders | How much is lost or repeated at most |
| Two, of an uploader that wraps and resets | Each file that comes is listed once |
| Two, of a node that missed a revocation | It gives no video, and a ledger node refuses seven other calls |
| Three, of [restores](../ledger/limits-of-restores.md): a retried upload, a replayed connection, the last usage | Once more and no oftener, and at most 5 s |
| One, of gateways that fall silent with the ledger | Nothing: it went with the last of three, above |

Three more were cured only in part, and their tests say so. A long backlog keeps its 6 s only if the workers have room. A revoked gateway's proofs fail only once its certificate has expired. A lost channel's recordings return only when staff adopt them.
The other marks that came off still assert that their bugs are gone.

## As strict as before, or stricter

| Change | Why |
|---|---|
| Two tests of refused codecs use Nellymoser, FLAC and Speex in place of MP3 and Opus | Those are now converted. Where nothing converts, they are still refused by name |
| Sound is counted in AAC frames, and not in PES packets | A packet now holds several. The totals must still match |
| The cache's fake gateway does not count `/audience/` | Those requests report viewers. The limits on requests for video are unchanged |
| `triedElsewhere` knows the rules on demand | They must be tried in `on-demand`. No older scenario is let off an older rule |
| Two more tests of `peers` went with the mean wait, and its tables moved to `health` | Each case has an heir, the absent gateway and the single lost group too |
| Fakes and wiring gained cells, witnesses, takedowns and dates. A money test's gateway reports once at its start, so later reports count from 2 | No assertion changed |
| Test networks let a worker serve every gateway | Three workers left one of four gateways without any, in one run of 16 |
| The fake uploader of short files repeats its tables | A real one does. The old kind is still played, as `omitsTables` |
| Restores assert `Whole` where they asserted no pause | Every restore is now paused |
| A webhook's events may name the funded account | Events of channels now do. It still may get no `funds` event |
| A channel that lived through an outage shows `gaps`, and not `no video` | The network was at fault |
| The lab's player must leave a paused gateway at an exact time | It was a lower bound |
| `parts-checked` runs 24 s with 64 viewers, and not 8 s with 24 | Its broken build was sometimes not seen. The test was wrong, and the new one is harder |
| `base`, `double-loss`, `fund-drain`, `one-way`, `cheats` and three of `kestrel` gain bounds | The release skipped these cases without counting them. No older bound moved. `homes-lost` changed only a comment |
| The audit has rules for rungs on demand, suspensions and standby money, and fails an interrupted or stalled run | They apply only to what is new |
| Planted faults name other lines | The code moved. Each must still break the same rules |

## Changed because they failed by chance

| Change | Why | Verdict |
|---|---|---|
| Two tests of withdrawals skip an output that a referee made | A check makes one by chance, and a verdict on it convicts nobody | The tests were wrong. Every assertion is kept |
| The test of a publisher behind another cell's gateway uses the real sender and handler | Its fake hid a bug with whole segments | Stronger, though it now bounds the time and not the number of tries |
| The ledger's tests call an unconfirmed change again, and four floods run alone | The answer says to, and elections on a busy machine bring it | The tests were wrong. They lose only an unstated bound of one call |
| The test of past broadcasts lets two averages be refined | A gateway's last report comes after the end | The test was wrong. All else must be equal |
| Shaka and Chromium cross a gap on one rendition, and not on a ladder | [Each now and then fails at its own change of quality](../../bugs/viewers/stock-players-at-a-gap.md) | **Less strict.** The test was right, and the faults are open |
| A marked test of Chromium's burst has three segments | A burst is now three | The same assertion |
| A test of links waits for `Live`, and does not read it once | A viewer may stall for a moment | The test was wrong. This one was changed by the second reader, and read by another |
| A test of repeated starts sends one again after 503 | A gateway that has just woken says to | The test was wrong. It must still get 200, or 409 for the old start |
| A test of the fund cuts its workers off only once they hold the whole ladder | It assumed that | The test was wrong. No assertion changed |
| A test of damaged sources sends sound segments until the wrong worker is convicted | A busy worker may deliver no job of the first | The test was wrong. The referee may now spare only the damaged one. It would not see one dispute that never reached the referee |
| The cache's test looks for one origin in any of three stretches of play, and not in the whole run | The cache rightly leaves a gateway that stalls | The test was wrong. A cache that spread a channel over gateways would fail each stretch |
| Tests that open a browser get four cores | Chromium's CPU was not counted | No test changed |
| A held engine holds referees too, and two tests of the fund gain a referee | A spot check passed the hold, or a tiny book could not pay for a second check | The tests were wrong. No assertion changed |
| A test starts once its workers have reached every gateway | A worker is ready at its first link | No assertion changed. A worker that a test restarts is still not awaited |
| The simulation of cells drops an answer that crosses a restore, and sends convictions as the real handler does | Its models gave false findings | Sound. Its wait for late verdicts is now narrower, which is stricter |
| Each fault that is planted there plays one seed up to 1,000 times, and not 10,000 seeds | The search could take thousands of runs | The same assertion. It no longer shows that new seeds would find the fault |
| Three tests open our player before the broadcast, and the stock players' page credits the seconds for which it was frozen | A second browser starved Chromium's start, and a frozen page sees nothing | The tests were wrong. A skip can hide only within such a freeze |
| The test of restreams kills its gateway two segments later, and waits for the last | The kill could come before the reconnect that it asserts had passed | The test was wrong. Its own receiver must still have every picture |
| In that test, MediaMTX may show what came 7 s before the end, and not the end | Its recorder drops video when it starts afresh | **Less strict for SRT**, which only MediaMTX receives: a loss of the last 7 s would pass. Both stretches follow the failover |
