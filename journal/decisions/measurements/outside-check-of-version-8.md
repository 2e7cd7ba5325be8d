# The outside check of version 8

## The method

The checker of [the last checks](late-gaps-traced.md) records what encoders, viewers, workers and staff send and get back while real processes fail, each in a network namespace of its own. Its clients and judges share no code with the product. Its workers are the product's, with taps.
It got rules for cells, outages of the money group, zones, kept sources, rungs on demand, slates and metadata, written from the manual. Only the rules on what must go on during an outage are told when that was. No fault excuses a case, so each break is traced afterwards.

All runs below are of `e00b439e`, on three cores, with 30 to 38 channels and the builtin engine. Each seed was run once. The checker itself stalled for up to 1.1 s in run 6, and under 0.5 s in the others.

| Run | Seed | Faults | Positions | Gaps |
|---|---|---|---|---|
| 1 | 8701 | Two cells. All ledger nodes are killed, paused and cut off, for about 22 s each. Meanwhile broadcasts start, workers cheat, staff suspend, and a gateway dies | 2,007 | 390 |
| 2 | 8702 | Cell 1 is out for 15 s, then single nodes fail. Two channels change cells | 1,904 | 55 |
| 3 | 8703 | A zone of three is lost three times, for 20 s: by a crash, a cut, and both | 1,717 | 10 |
| 4 | 8704 | Each kind of node stutters for 20 s, in stops of 100 to 800 ms | 2,399 | 0 |
| 5 | 8705 | Up to three faults at a time, in every kind of node | 2,010 | 22 |
| 6 | 8706 | The ledger is out together with a gateway | 3,008 | 243 |
| 7 | 8707 | Two cells. The ledger or a cell is out, together with single nodes | 2,213 | 206 |

## Results

Broken cases, of those judged by 158 rules:

| Rules for | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| P1, one history | 0 of 674,748 | 0 of 869,400 | 0 of 717,919 | 0 of 785,072 | 0 of 659,396 | 0 of 793,992 | 0 of 800,046 |
| P2, a gap at 6 s | 402 of 47,411 | 55 of 13,798 | 3 of 8,091 | 0 of 10,624 | 0 of 11,940 | 221 of 34,991 | 197 of 29,520 |
| P3, checked output | 0 of 33,148 | 0 of 38,421 | 0 of 43,482 | 19 of 45,580 | 18 of 37,594 | 0 of 49,221 | 4 of 41,498 |
| P4 to P6, money | 0 of 21,387 | 0 of 26,010 | 0 of 24,153 | 0 of 32,821 | 0 of 29,909 | 0 of 34,192 | 0 of 28,344 |
| P7, bans | 0 of 25 | 0 of 22 | 0 of 17 | 0 of 59 | 0 of 89 |  | 0 of 106 |
| P8, honest workers | 0 of 6,341 | 0 of 8,570 | 0 of 7,880 | 0 of 11,157 | 1 of 9,427 | 0 of 12,270 | 0 of 9,299 |
| P9, fetching | 0 of 51,896 | 0 of 64,505 | 0 of 75,103 | 0 of 65,591 | 0 of 54,209 | 0 of 77,241 | 0 of 67,692 |
| P10, charges | 8 of 32,877 | 23 of 37,661 | 8 of 34,608 | 0 of 50,091 | 131 of 42,732 | 108 of 61,189 | 79 of 41,595 |
| P11, recordings | 26 of 22,558 | 0 of 21,307 | 0 of 16,513 | 0 of 24,953 | 0 of 20,851 | 0 of 25,143 | 0 of 20,386 |
| P12, private video | 0 of 3,052 | 0 of 2,858 | 0 of 1,931 | 0 of 3,714 | 0 of 3,410 | 0 of 4,743 | 0 of 2,411 |
| P13, encoders | 13 of 447 | 4 of 542 | 0 of 505 | 0 of 596 | 0 of 438 | 15 of 942 | 15 of 618 |
| Uploads, events, usage, suspensions | 0 of 4,119 | 0 of 3,277 | 0 of 2,956 | 0 of 4,038 | 0 of 3,441 | 0 of 5,635 | 1 of 4,129 |
| Cells | 0 of 9,624 | 0 of 11,053 | 0 of 38 | 0 of 36 | 0 of 45 | 0 of 41 | 0 of 12,253 |
| Outages of the money group | 0 of 3,112 | 0 of 388 | 0 of 324 | 0 of 340 | 0 of 284 | 0 of 330 | 0 of 376 |
| Zones |  |  | 0 of 9,701 |  |  |  |  |
| Kept sources | 0 of 1,804 | 3 of 291 | 5 of 83 | 0 of 66 | 3 of 112 | 44 of 1,162 | 6 of 933 |
| Rungs on demand | 0 of 830 | 14 of 1,144 | 21 of 1,023 | 8 of 1,261 | 14 of 1,011 |  | 7 of 1,293 |
| Slates | 0 of 2,495 | 1 of 2,244 | 3 of 3,577 | 3 of 2,249 | 3 of 1,851 |  | 7 of 2,231 |
| Metadata | 12 of 4,012 | 3 of 5,609 | 1 of 7,216 | 0 of 5,763 | 3 of 5,849 |  | 23 of 5,426 |

- With all ledger nodes out, cell 1 listed all 324 of its sources. A suspension took 3.5 s, and the longest wait after a gateway's death was 5.0 s.
- With a zone lost, all 9,620 entries that were swept could be fetched. The longest that a channel listed nothing was 9.9 s.
- Publishers and living ingest processes had all 378 of their unlisted sources kept. All 2,454 accepted items of metadata were listed once.

## Every break

| Cases | What broke | Cause |
|---|---|---|
| | **Known issues** | |
| 23 | An upload that reached a gateway was not kept | [Its gap came before it was cut](../../bugs/uploads/uncut-upload-is-not-kept.md), or it was passed to a gateway that failed. Fifteen, in run 6, met an outage of the ledger together with a gateway's fault. The manual excepts some of those, and they were not told apart |
| 52 | A task reached its worker after its position was shown | It lay in a link that was cut |
| | **Within the manual's scope** | |
| 847 | A gap was shown later than 6.5 s | Its playlist group had no quorum |
| 5 | An answered read lacked a gap after 6.5 s | The upload went to a dead gateway or into a cut, so no node had it |
| 3 | A listing came 6.0 to 6.4 s after it was sent | Two uploads were retries of a try that went into a cut. The third was the rest of a stream that did |
| 1 | An upload was refused as too late | It went into a cut, and arrived after the next |
| 6 | A source got neither a listing nor a gap | Its encoder was cut off or lost its ingest process, or its broadcast had not begun when its cell stopped |
| 38 | A source was not kept | It reached no node, or died with the only one that had it |
| 41 | A shown part failed a later check | Low latency, on a channel that is checked by sample |
| 6 | A task reached its worker after its position was shown | The worker was paused |
| 59 | A rung woke late, rested early, or was made unasked | A change of leader. The manual now says so |
| 42 | An item of metadata came some segments late | A fault of the ledger or a gateway. The manual now says so |
| 12 | A slate came later than 3 s | The same, or of an ingest process |
| 3 | A reconnect window ran out, though the encoder had tried to return | Its cell was out, so it could start no broadcast |
| | **The checker's blind spots** | |
| 299 | Work was bought twice, or bought and not listed | Five rules from before the fund repaid that. The rule for today's promise held |
| 47 | A discontinuity behind an ingest process | Each is on a gap or follows one |
| 26 | A recording got 404 | Its channel was suspended |
| 16 | A position was never shown | It came and went while the ledger was cut off from all gateways, so nobody could read it. The three that had reached a worker were kept or recorded |
| 5 | A rung rested too soon | The rule takes a segment's signed time, which is before an upload or a backlog gets its position |
| 2 | A slate was listed while the encoder was connected | Its ingest process had died without a word |
| 1 | A worker that signed no wrong output was convicted | It is the cheat that sends wrong parts, whose receipts the taps do not record |
| 1 | Usage was a third of a second over | Probably a part that was committed just as the ledger was cut off, which no viewer saw. This is not proven |

## Again, after the last change

The first six runs were made again on `7bc8899e`, with seeds 8801 to 8806. They ran side by side, beside other work, and the checker stalled for up to 1.4 s.
The rules for order, the conservation of money, bans, fetching and privacy held, and the run with stutters broke no rule. Most breaks were sorted by rule into the causes above. These were not:

| Cases | Seed | What broke | What is known |
|---|---|---|---|
| 13 | 8803 | A living gateway's ticket with no result was not void | **Not traced,** and new. All were given as their two gateways' zone was cut off |
| 3 | 8803 | A result was sent before its listing, and not paid | Its worker's zone had been cut off for 0.4 s, and was then killed |
| 1 | 8803 | A channel's usage differed from its tickets, by 1 to 2% | **Not traced** |
| 2 | 8802 | A return within a reconnect window made an event, or a second recording | Not traced. Like the three above whose cell was out |
| 2 | 8803 | A slate was listed while the encoder was connected | Not traced. A zone was cut off |
| 13 | 8803, 8805, 8806 | A source got its gap late or not at all, or an upload was refused as too late | Not traced one by one. The same rules broke above |
| 33 | 8802, 8805, 8806 | A source was not kept | The same |
| 16 | 8805 | A task reached its worker after its position was shown | Its gateway was cut off |

## What earlier runs found

About twenty runs on earlier commits, from `c17b58e9` on, found five bugs.

| Bug | Now |
|---|---|
| A position that had only been reported never got the waiting posts. After an outage, three items and an ad break were never listed | Fixed in `8cc28e65` |
| A channel that moved into a group in its first minute made the group's clock leap. Five healthy broadcasts were announced as lost, and segments became gaps early | Fixed in `6d3b3af1`. The same seed then had none |
| [An upload that is passed to another cell loses its age](../../bugs/uploads/passed-upload-loses-its-age.md) | Marked |
| [An upload that becomes a gap before it is cut is not kept](../../bugs/uploads/uncut-upload-is-not-kept.md) | Marked |
| [What a cut-off gateway held is not kept if its encoder has moved](../../bugs/recording/fenced-source-is-not-kept.md) | Marked |

In one of those runs all ledger nodes were dead for 345 s. Cell 1 listed all 2,043 sources of the first 325 s.

## That the rules can fail

Faults were planted in records: 45 for the older rules, and 50 for the new ones, at least one for each. Each was caught in some record. Two were missed in one record each: one was aimed at the wrong channel, and was aimed anew, and the other, a late item of metadata, was not traced.
As a plant in a running network, zones were lost with no node knowing its zone. Ten entries could then not be fetched, and four listed segments were missing from recordings. With zones named, the same seed lost none.

Four rules were corrected before the runs above. One took a slate just after an encoder's last frames for one during its broadcast. One wanted a recording of a broadcast that had not begun, and one an end for a break that began in a broadcast's last segments. One took a recorded segment that no live viewer had seen for unlisted.

## Not covered

- Scale, power loss, wrong clocks, upgrades, restores, and the emptying of a lost cell.
- The ffmpeg engine, WHIP, backup encoders, restreams, clips, S3, HTTPS, caches and browsers.
- Regions, nearness, moving workers between cells, and standby money that runs out.
- Metadata from encoders, a slate's own picture, the index of kept sources, and rungs on demand with low latency, recording or too few workers.
