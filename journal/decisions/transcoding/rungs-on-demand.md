# Rungs on demand

## The problem

Workers take 97% of the system's CPU, and [the engine cannot be made much cheaper](cheaper-recipe.md) at this picture.
But on a platform most channels have a few viewers or none, and each got all four rungs. A lone 240p costs 0.30 of a ladder.

A model of 6,000 channels, with visits of ten minutes and viewers split 70/15/10/5% from 720p down, gave this share of today's CPU at 720p30:

| Zipf's exponent; mean viewers | Empty channels | All rungs if anyone watches | Each rung by itself |
|---|---|---|---|
| 1.0; 25 | 2% | 0.99 | 0.86 |
| 1.2; 25 | 15% | 0.91 | 0.72 |
| 1.4; 25 | 43% | 0.71 | 0.55 |
| 1.2; 3 | 66% | 0.55 | 0.44 |

So demand is kept for each rung.

## The design

- **A request for a rung's playlist is demand.** Caches keep a playlist for a second, so they hide how many watch, but not whether anyone does.
- **The viewer's gateway tells the leader of the channel's playlist group,** at the first request and then every 5 s. The leader keeps that for 20 s, in memory.
- **The leader adds it to its answer to each lease.** Every segment waits for that answer anyway, at whichever gateway has it. So there is no new round trip, no subscription and no log entry.
- **A rung with no output lists the nearest lower one that has,** as a substitute. That one rule covers a rung that rests, one that was trimmed, and one whose workers failed.
- **The listing has the rung's own size and frame rate,** so the index is the same while it rests.
