# Refused channels come back in one step

Replaced by [one-cut-off](one-cut-off.md).

## The problem

After a shortage of CPU, refused channels took over 25 s to come back. Admission treated the way back as unknown ground. It grew by what the idle share promised, waited 2.5 s for that to show, and stopped for any delay.
But use is far from linear in channels: half of them keep a machine 70% busy, and all of them 85%. So the steps were small.

## Options

| Option | Verdict |
|---|---|
| Bolder steps everywhere | [Tried before](admission-pace.md). In a flood they make gaps |
| Assume that use grows with the square root of the channels | On paper it leaps after a cut that was only too deep, and does not leap on a machine with a large fixed cost |
| **Remember the demand that was last carried calmly, and the resource's size then** | Chosen. When the resource is that large again, and calm, the limit goes straight back. For CPU, the size is the cores that the gateway uses plus those that are idle |

If a cut follows, the memory is dropped. So an estimate that misses a shortage costs one more overload.

## What it gains

`squeezed` with 800 channels on two gateways and four cores, which they keep 85% busy, cut to two cores for 30 s. Other work shared the machine.

| Channels still refused, so long after the end | 2 to 4 s | 4 to 6 s | 8 to 10 s | 24 to 26 s |
|---|---|---|---|---|
| Before | 494; 554; 509 | 450; 527; 474 | 269; 392; 416 | 20; 91; 84 |
| The limit goes back | 157 | 31 | 0 | 0 |
| That, and the pace stays open for 2.5 s | 225; 103 | 211; 84 | 0; 5 | 0; 0 |

The second row's trace showed the returning channels' own delay shutting out the rest, which the third row cures. Its runs are too noisy to show a gain. A third run of it is left out: a test suite took its cores, and it refused 200 channels before the squeeze too.

So all are back in 8 to 10 s, and **the target of 5 s is missed** on a machine that full. In the simulated test, a link's channels are back in 2.75 s, and took up to 9.25.
The floor is about 3 s: 1 s to see calm, and 2 s until every publisher has asked again. The rest is the backlog, and an estimate that is noisy by a fifth while only 5% is forgiven.

In that squeeze, to half of the cores, both builds made up to 2,600 gaps. In one run of each, one to four fetches took over 2 s, which the audit counts against P9.

## A wrong reading

Idle time is a sum over the process's cores since the machine started. When the set of cores changed, one reading said that they were 95,000 times busy, or idle. Such a reading now counts only the process's own use.

## Why `starved` misses its limit

Its limit asks that 1,000 of 2,000 channels be carried, on cores that could carry 1,300. Four of these cores carry about 800 when no more are offered, so the limit cannot be met there. It was set, and met, on seven.

They carried only 480 and 507 of the 2,000, with no gap. 450 channels alone take 2.3 cores, and here 3.7 were busy. The rest went to 270 worker processes in place of 60, to refused senders, and to 1,300 viewers who kept asking for refused channels.
In a gateway's profile, starts took 7%, and viewers 11% without their share of HTTP. Admission kept the machine 93% busy, as it is meant to, so it was not changed.
