# An outside check of version 9

Three outside tests, all by models, had an hour each on `d233ef66`, with real processes on one machine. One ran [the checker of version 8](outside-check-of-version-8.md), with [these changes](outside-checker-for-version-9.patch), which add three rules and loosen none. Its load fell from 30 channels to 18 or 24, to fit four cores.

## The checker

It made 14 runs with new seeds, over 17,454 positions and 1,058 gaps: cells, moves, lost zones, outages of the money group, the store and the webhook, 18 gateways, and cheats. It caught all 124 planted faults.

No rule broke on order, wrong output, double payment, overspending, bans, or the recording of listed video. With low latency at its new default, none of 981 shown parts failed a later check.

| Breaks | Seeds | Traced to |
|---|---|---|
| Late gaps of uploads | 31008, 31013 | A new bug: a file went from owner to owner while workers were out |
| A publisher listed late | 31008 | It began in an outage, and its wait to start was not counted |
| Late gaps with no quorum, or behind a node that alone had the segment | 31001, 31002, 31006, 31008, 31012, 31015 | Known limits |
| Tasks read late by paused workers, and 4 results sent into a cut that went unpaid | 31001, 31002, 31005, 31013 | Known issues |
| A rung rests 4 s after its group's leader changes | 31003, 31009, 31011 | Demand is only in a leader's memory |
| 342 late reads within 9 s | 31008 | Probably the host's disk: the ledger and the workers stalled together, on idle cores |
| Usage 333 ms over what viewers saw, and 3 late gaps of one RTMP channel | 31013 | **Not traced** |

## What the three found

Sixteen bugs, of which eight lost video. Nine were in kept sources, and most of those in how one is dated against orders, which version 9 had brought. Each has its entry under `bugs/`, or its row in the known issues.

Two more then had half an hour each on the fixes to cells, ad breaks and the player. They found twelve bugs, most of them in those fixes. All twelve are mended.
[The scripts](outside-scripts-for-version-9.patch) of all five need a `gop.h264` of 2 s beside each rig, and `1dcd928f` as `TOMBOLA_OLD`.

These held, in one or two runs each:

- An upgrade on air from `1dcd928f` with two cells, back, and on to `finalize`, through ten pauses of the ledger.
- A whole restore with kept sources on S3, and moves of channels that take uploads.
- 783 recordings and 1,404 clips on minio.
- 18 and 20 gateways in unequal zones, with lost zones and cheats. With a collapsed ledger, all 5,555 segments were recorded or kept.

One run with a starved ledger and faults of gateways broke P10's rule on segments in flight 115 times. Its record was deleted, and it is not traced.
