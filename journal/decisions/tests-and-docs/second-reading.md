# A second reading, and a check from outside

The lab's audit and the tests were written by the same hands as the product, and share its blind spots. So this release also had a checker
that was written without reading the product's code, and a second reading of the changed tests and of the changes that bear on a promise.
The changes to the console, the player, the commands and the HTTP API, and most of those to the parsers, were read only for their tests.

## The checker

It was written from the promises, the users' pages and the package `proof`, and is kept outside the repository so that it stays independent.
It uses only the `tombola` commands, the ingest ports, HLS, `/readyz`, `/metrics` and the ledger's `Inspect`.

A run has 3 ledger nodes, 3 gateways, a referee, 3 honest workers and 2 cheats, each a process, and lasts 150 s. Eight channels send real video by RTMP, SRT,
whole and paced uploads and the publisher. About 20 seeded faults kill, pause, drain, wipe and roll back nodes. Then 720p channels overload the fleet.

| Choice | Why |
|---|---|
| Each frame shows its own number | Hashes show that gateways agree, but not that a frame is lost, repeated or out of order |
| Every worker has one wrapper around ffmpeg, which paints a strip if a file exists | The wrapper is part of the engine's ID, so a cheat needs the same one as the rest |
| Pay is judged by each book's prize less its voids | What is paid is a lottery, and far too noisy for 150 s. What stood is exact: a calm channel's 808 equals its usage of 808 |
| Each entry is fetched once, at any gateway, up to 7 s after it shows | A fetch at once from every gateway would fill their caches, and hide a lost copy |

It catches all of 22 faults that were planted in a record. It cannot see single tickets, so it bounds P4, P8 and P10 only in sums. Books of a gateway that
had a fault are left out of P10, so that bound is loose for channels that lived through the faults, and exact for the rest.

The checker was wrong twice. It counted books that were bought ahead, and not yet voided, as spent. It also took a whole upload's signed time for its arrival,
though that is one duration earlier, and so reported a late listing that was on time.

### On the final code

| Run | Faults | Result |
|---|---|---|
| Four machines and a fifth for the clients, once | One machine loses power. Then two do, with two of the three ledger nodes. A partition of 12 s, a one-way cut of 10 s, and overload | No rule broken and none excused, in 16,624 reads, 2,009 fetches and 33 wins |
| One machine of 8 cores, two seeds | About 20 each, and overload | No rule broken. One late listing is excused, because its gateway was paused with the frames unread |

In all three, both cheats were convicted, and the two channels with a publisher lost nothing. A channel with a direct encoder lost up to 14 of its 150 s.
Sampling let 4 to 20 wrong renditions be listed, and none on the channel that checks every job. Wrong clocks, full disks and narrow links were not tried.

## What was found

| Found by | Fault | Done |
|---|---|---|
| The checker, in 4 runs | A trimmed ladder's tickets carried the whole decode, and its usage only a share: 3,253 against 3,178. The price was worked out in two places | Each output carries its price |
| Reading, then real video | Slow senders were taken for a full link. With five RTMP channels at 0.6 of real time on an idle loopback, a sixth lost its top rendition for 20 s, and new broadcasts were refused. The last release was unharmed | Late sources count by account, and only if no copy shows that the link is free |
| Reading | A new broadcast forgot the doubts on uploads that were still to come, so after two moves they could be listed unchecked | A doubt is kept while its uploads may come |
| Reading | A withholder that ignored its cancel held each listing for a further second, at no cost | The wait counts from the cancel, and a worker on trial gets none |
| Reading | A gateway whose only sender of copies has a narrow uplink takes its own link for full | [Fixed later](../../bugs/overload/peers-full-link.md), by the workers' lines |
| The checker, in 2 runs of 6 | A position that a dead gateway had opened hid the retried upload behind it for the whole 6 s | A position now records its upload, and goes to the retry |
| The checker, once, on the last release and a starved machine | An upload was answered "200 listed", and was in no playlist. Its position had gone to a later broadcast, and its gateway took that one's entry for its own | An entry proves nothing once a later broadcast has begun. The upload gets 409 |
| Reading, not tried | The meter's bound weighs only attempts of three renditions or more. Where all other channels have fewer, one dear ladder sets a worker's capacity | Not fixed |

The false 200 had passed every test and audit. It showed because the frames of each acknowledged upload are looked for in the decoded playlist.
The slow senders came in with the removal of a floor, and one case of an existing test was dropped in the same change. A dropped case is the place to look first.

## Changed tests

Changed and deleted tests, scenario bounds and allowances were read against what they had demanded. Most follow a change of design and keep their equalities. These forgive more:

| Change | Verdict |
|---|---|
| A convict's discarded result is no check | Needed: it gave false findings of P3 |
| A second in which a line lost a packet counted as a full link | Too wide: at 1% loss that is nearly every second. Replaced by a bound of three retransmissions |
| A late gap is excused if the ledger was changing when the read was answered, and not only when it was sent | Sound: it is the limit of no quorum |
| `check_elsewhere` was merged into `unsampled` and `check_late` | Three scenarios lose a bound of 0, on a case that breaks no promise |
| The test of an outage encodes at ten times the bitrate | It tests order, and keeps its limit. But the cheaper recipe does code the first frame after a still picture more coarsely |
| A short silence no longer ends the term of an opened position | A trade: a starved gateway keeps what it has bought, and a frozen one holds it for 1.2 s, not 300 ms |
| A result sent after its listing was seen counts as late without a cancel, and a rerun by another operator counts as a check once a second gateway had the segment | Both follow from the rules themselves |
| The test of a lost fleet leaves 10 and 9 of 30 workers, not 10 and 6 | Easier, because the refitted costs make a lone low rendition dearer. Trimming absorbs less than it first seemed to |
| The scheduler's and Raft's simulations, and the largest Raft command, run without the race detector | The assertions are the same. A simulation runs on one goroutine |
| The lab's players step down past a trimmed rendition, and its workers take turns | These change the measure. Stalls and waits from before and after cannot be compared |

The tests of admission, failover, the segmenter, the engine and the screens that changed for the last release had had no second reader. Of the 70 tests that vanished then,
which were matched by name, each has an heir or went with its mechanism, except that the one test of a real gateway that is short of CPU had become a test of memory.

The new rule for `check_interrupted` is stricter than the old. A lost copy excuses a lone maker only if the maker's run may have replaced it.

## Suspicions that were wrong

| Suspicion | How it was settled |
|---|---|
| Recycled frames are freed twice, or used afterwards, which would mix two channels' pictures | The ingest tests pass with each freed frame overwritten, and a panic on a second free |
| A worker that stops reading blocks its link's writer, and so its own timeouts | The flush never blocks |
| Signing tickets outside the scheduler's goroutine races with it | Two whole runs of a build with the race detector reported nothing |
| The new formats lose something of an old folder | `dev` folders of both earlier releases resumed with their balances, invoice ids, stream keys and positions |

## The check on five machines, three times

The plan has wrong clocks, power cuts, a full disk, partitions, an overload, and a gateway whose link drops at once to 5 Mbit/s with 1% loss. P1 to P9 held each time.

| Build | Findings |
|---|---|
| `814b19e` | None |
| `53ef638` | P10 while the link was narrow: one segment was bought twice, and one rendition was paid for and not listed. A third was the check's own error |
| `710f90d` | P10 at the same place: the same two, and eight of that gateway's books were drawn with tickets standing that no worker had been given |

The last probably means that its voids did not cross the link before the draw. It is not traced. A gateway that cannot send cannot tell anyone that it is alive, so no patience helps here.
Pulses and voids on a connection that goes ahead of the media would be the thing to try.

The full suite also caught a gap that came at 8 s while only the money group was out: a segment that [waited out the outage](../gateways/backlogs.md) had not been named to the playlist group. Its test failed in 2 of 12 runs, and now allows 7.5 s and not 8.
