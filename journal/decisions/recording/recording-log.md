# The playlist group keeps the positions at which recording changed

## The problem

The money group had a channel's recording settings, and the dates of its last two stretches. Recorders mapped those dates onto the playlist's clock, and judged each listing by them whenever they heard of it. Six bugs came of that:
[a first segment left out](../../bugs/recording/first-segment-left-out.md), [video kept from while recording was off](../../bugs/recording/recorded-while-off.md), [two ways in which a later setting lost video](../../bugs/recording/later-settings-lose-video.md), and [two losses with no gap](../../bugs/recording/loss-with-no-gap.md).

## The decision

Each change of mode or renditions goes to the playlist group, as a change of access does, and its call returns once it is there. The group notes its next position, and keeps a channel's last 200 such steps. Feeds carry them.

Dates still decide for positions before the first step: until version 7 is active, for a setting that has not changed since, and after a restore, which empties the log.

## Options

Only the first and the last were built.

| Option | Why not |
|---|---|
| Allow 750 ms at each end of a stretch | It mended the first bug, and widened the second |
| More dated stretches in the money group | A date is never exact on a clock that stands still in outages, and says nothing of positions that nobody saw |
| The playlist keeps each broadcast's first position and date | A change on air needs an estimate, which gives false gaps for a sender that is faster than real time |
| Mark each entry, as for privacy | The mark is forgotten with the entry, which is just when a gap is needed |
| Put it in the channel's access | Gateways would get it with every playlist, and answer 503 for each recorded channel while they are behind |
| **A log of its own** | Taken |

## What it costs

- Creating or changing a recorded channel waits for one more commit, and fails to return while its playlist group has no leader.
- A step takes about 15 bytes of each snapshot and feed. Most channels have one.
