# Sources and orders are dated by the ledger

This replaces the rule in [Which sources are allowed](kept-sources.md#which-sources-are-allowed), from version 9.

## The problem

A recorder could tell that a channel's terms had changed, and not when. So it discarded an outage's video for an order that came a minute later, and kept video from while recording was off.

| Option | Why not |
|---|---|
| Ask for the terms more often | The ledger is out just when it matters |
| Count orders, and have each source carry the count | A sender that is cut off has an old count for video from after the order |
| Date a source by its signer's clock | That may be minutes out, and had lost video already |
| **The sender states ages, and a gateway turns them into the ledger's dates** | Built |

## The rule

The money group keeps the dates of a channel's last 16 stops, changes of owner and stretches of recording. The history has when each broadcast was on air.
A source has three dates: the earliest and the latest at which it came, and the last at which its sender had the right to broadcast. That is its start, or 10 s before its last listing, since an order can take so long to reach the playlist group.

It is forbidden if a stop lies between that right and its coming, if no one stretch of recording covers it, or if a later broadcast was on air. The verdict is the same whenever it is asked for.
In doubt the order wins, since video that was meant to be private cannot be taken back.

## Costs

- A publisher states its own ages, so one that lies can have video from after an `end` kept, for [ten minutes](../../bugs/recording/sources-that-pass-an-order.md). It is never served.
- A source that is listed just as a cell returns, before the cell has heard of an order, can have up to 10 s from after that order kept with it. The simulation saw that once in 1,000 seeds, and now gives a returning cell its orders at once.
- There are two judges until version 8 is dropped.

## Wrong guesses

I took a sender's start for a time at which it had the right to broadcast. An outside test began uploading *after* a new key at a gateway that was cut off, and after a suspension through another cell. All of its files were kept, since no order lay between.
The simulation's senders never start with a key that has been replaced, or during a suspension. Now a suspension is cut out of the stretches of recording, and a key gives no right after the gateway last knew it to be good.
The tests are `TestNoStretchOfRecordingCoversASuspension` and `TestAKeyGivesNoRightAfterItWasLastKnownToBeGood`.

The same test found that the export called gaps `missing` whose sources it had with no position. Each such source now counts against the gaps between the listed entries around its date.

I first ran undated sources through the new judge, with wide dates. The old simulation of the judge failed, so the old judge is frozen in `undatedjudge.go`, for sources from the last release.
