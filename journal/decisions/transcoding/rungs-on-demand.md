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
- **The viewer's gateway tells the nodes of the channel's playlist group,** at the first request and then every 5 s. Each keeps that for 20 s, in memory.
- **The leader adds it to its answer to each lease.** Every segment waits for that answer anyway, at whichever gateway has it. So there is no new round trip, no subscription and no log entry.
- **A rung with no output lists the nearest lower one that has,** as a substitute. That one rule covers a rung that rests, one that was trimmed, and one whose workers failed.
- **The listing has the rung's own size and frame rate,** so the index is the same while it rests.

## What we chose against

| Option | Why not |
|---|---|
| A request for the index wakes every rung, to warm them | That was the plan. Our player reads the index every 10 s, so one viewer would keep them all |
| Demand in the money group's log | A write for each rung every few seconds, in the group that cells relieve |
| A new leader takes "nobody told me" for "nobody watches" | Every viewer would drop to 240p at each election. While it may not have heard from all gateways, a leader says that it does not know, and gateways keep what they last heard |
| The setting holds at once when it is turned on | Gateways report demand only for such channels, so those who watch would drop a segment or two. It waits 5 s |
| A gateway that takes over a segment asks again | The rungs of a part that was shown must not change. The first part fixes them |
| Channels follow their account's default | One call would change thousands of broadcasts on air. It is copied when a channel is created |

## Through a change of leader

An outside test saw 59 rungs wake late, rest early or be made unasked, all just after an election. Reports went only to the leader, so a new one knew nothing for 4 s, and a request that found no leader was dropped.

Now a gateway reports to every node of the cell, and gives a new link all of its last 20 s, with their ages. So a new leader knows at its first lease. A follower's reports go with the next echo, and cost no packet. It decodes as many as a leader does.

What is left is a node that leads within 1.5 s of a gateway's first reaching it. It cannot know whether other gateways are still dialling, and says so for at most one segment of each channel. Until version 9 is active, the old 4 s hold. The lab's `demand_unknown` stays for those.

`TestANewLeaderKnowsOfDemandAtItsFirstLease` fails without this.

## When all wake at once

At first woken rungs were ordinary work, and the scheduler trimmed whichever segments came last. So viewers who had been watching lost their rungs to those who had just come.
Now a woken rung waits while the fleet's load is over a threshold. In the scheduler's test, of 300 segments that were watched before the wake:

| Threshold | None | 0.95 | 0.92 |
|---|---|---|---|
| Lost a rung | 15 | 13 | 0 |

The simulated `on-demand-shortage` has no gap and no refusal, but its players stall for up to 2 s: simulated workers overstate their room while they make only 240p.
`on-demand-wake` first had 300 channels, which filled its fleet before the wake. It had no gap, but refused 871 uploads. It has 200 now.

## What it saves

All on an idle machine with ffmpeg 9.0.2, on footage of cyclists that nothing was tuned to, and before [the recipe changed](fewer-bytes.md).

| An unwatched channel over a whole ladder | CPU, in three runs | Price |
|---|---|---|
| 720p30; target 0.35 | 0.31; 0.29; 0.30 | 0.31 |
| 1080p60 | 0.41; 0.41; 0.40 | 0.47 |

| `on-demand`, 20 cores, 30 s of warm-up | Seed 337 | 266 | 425 |
|---|---|---|---|
| Whole channels over what real time allows with every rung; target 1.6 | **1.58** | **1.46** | **1.30** |
| Admitted channels that were whole for all of the window | 88% | 95% | 79% |
| Idle cores | 2.5 | 1.8 | 2.9 |

No admitted segment had a gap or lacked a watched rung. The loss is in idle cores, and in channels that were admitted after the window began: the third run had 19 whole of 24.
The model leaves out the 20 s for which a rung lingers, which is about 3%.

## What a worker can tell

A job has no field for demand, and a check copies the job that it checks. `sample-leak`, for 90 s with the setting on: workers who guessed by timing were right about 55 of 1,241 jobs, 4.4%, where 3.6% of all jobs were checked.
Those who guessed by tickets marked only 60 jobs, with 1 checked, which is too few to say anything.

| `cheats-in-parts`, 150 s | On | Off |
|---|---|---|
| Cheats caught | 43 of 48 | 73 of 77 |
| Bad outputs published for each cheat | 6 | 8.5 |
| Honest workers convicted | 0 | 0 |

Most of those not caught only withheld their work.

## Players

One run each, behind `deploy/nginx.conf`, with a small ladder. Milliseconds to the first frame, and to the top rung's picture. None stalled.

| | Ours | hls.js | Shaka | ffmpeg |
|---|---|---|---|---|
| Standard | 503; 6,002 | 341; 8,382 | 200; 8,200 | 573; 4,318 |
| Low latency | 986; 2,867 | 441; 2,541 | 284; 2,342 | 586; 4,250 |

Safari was not tried.
