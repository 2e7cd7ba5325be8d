# A heavy ladder on a full worker

## The problem

Once [a full fleet was steady](../overload/steady-full-fleet.md), the renditions that it still lost were of 1080p60, and none had been trimmed.
A trace showed a worker of 3 cores that was a fifth over for a few seconds. Its 720p30 segments were hardly late, and its 1080p60 ended 4.7 s late.
The kernel gives each thread an equal share. Two threads of 1080p60 each need half a core, so they fall behind first, and bear all of the delay.

## Options

Three cores had one 1080p60 channel, one or two of 720p30 and a check every 10 s, for 40 s. Variants ran side by side on neighbouring cores.
The machine's speed moved between rounds, so only a row compares. Each cell has the p90 of the wait in ms, for each run.

| Option | 1080p60 before | After | 720p30 before | After |
|---|---|---|---|---|
| Pause arriving segments for an overdue one | 2,190; 2,467; 1,849 | 2,114; 1,433; 1,677 | 535; 623; 435 | 464; 384; 368 |
| [Pause only lighter ones](heavy-ladders.pause.patch), and sooner | 2,327 | 2,476; 2,319 | 724 | 603; 1,096 |
| Start every light ladder 4 steps nicer | 1,851 | 817; 1,133 | 533 | 918; 992 |
| **The same, but only once a heavy one has been behind for 750 ms**, on a faster machine | 781; 217 | 403, 298; 224 | 228; 130 | 283, 219; 195 |

I expected pauses to do it. But a pause leaves cores idle, and must end before a gateway notices. A lower priority does neither.
It cannot be raised again, which costs nothing, since a process lasts two seconds.

Lowering all light ladders would also hand CPU to other programs on the machine, at any load. So it waits until a heavy one needs it.
A worker that keeps up, or has one format, is unchanged. Simulated workers have one format, and so have no such rule.
