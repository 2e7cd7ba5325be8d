# Shocks, lossy lines and RTMP load in the lab

## The problem

Steady loads hid that streaming failed worse than whole segments. The lab also could not lose a packet at random, and loaded gateways only by the push protocol, which broadcasters do not use.

## Loss

The kernel has no netem, but the lab already decides the fate of each packet, so loss is one more draw there.

- TCP hands the loopback many packets as one. Losing 1% of bundles is not a line that loses 1% of packets, so a run with loss turns bundling off.
- The machine's congestion control was BBR, which hardly feels random loss. A namespace inherits it. `network.congestion` sets it on the namespace's routes.
  That overrides a socket option that is set before connecting, and not one that is set after.
- With CUBIC, 40 ms and 3% loss, one connection carried 1.8 and 4.9 Mbit/s over its first 2 s. The usual formula gives 2 for a long one.
- The first run of `lossy-lines` had 15 findings of P8 and 4 of P10, where tasks were read up to 7 s after ingest. The audit allowed a message 500 ms on any link that was not full, and TCP treats a lossy line as full.
  I first counted each second with a lost packet as one in which the line was full. That left no finding, because at 1% it is every second, and so nothing was judged.
  A message now gets three of TCP's timeouts, 2 s at 80 ms. A backlog behind the losses is the sender's to avoid, and is a finding.

## RTMP at real sizes

Real ffmpeg needs a core for each channel or two, so it cannot load a gateway. The builtin engine passes real video through whole, which makes the outputs four times too large.
An earlier trial cut the pictures inside that engine, which would have broken it for `tombola dev`. The lab cuts them on their way out instead, by a rule that does not depend on chunks.
At first it kept four packets of each picture. The first picture's headers are longer than that, and a quarter of the segments were refused as having no picture.

## The observer

It hung up after one second, so every refused channel cost its gateways four new connections a second. An earlier trial, not repeated, counted 3,250 accepts a second against 77.
It now waits as long as a player. `redialling-readers` keeps the old storm, without the backing off, since real clients can do that too.

## Small shocks

Each is about a fortieth of its original, takes under one core and 20 to 31 s, and asserts on gaps and promises.
Before the gateway was changed, three of the eight failed as the large ones did: 12 gaps when an operator withheld, 126 refusals when the fleet was lost, and 23 gaps in 28 on narrow links.
The other five passed. Their large versions fail for lack of CPU, which a small run does not reproduce, so they guard only the logic.

## Stages

An earlier trial traced the wait with marks in ten files. The record already has enough for five stages, at no cost to the product.
They follow the last result that was needed, and are means over the segments near a quantile, since quantiles of stages do not add up.

## What the audit forgave

| It did | Shown by | Now |
|---|---|---|
| Excuse a lone maker whenever the other copy was lost before its result | A build that waives the check when a copy is lost passed (an earlier trial found none of 144 cases) | Only if the maker's run may have replaced that copy. The same build has 153 findings in 8 s, and the true one none |
| Let one slow playlist, at any gateway, excuse cases at all of them | Four records written for a test | Only at the gateway that was asked, or that had the segment |
| Take a convict's discarded result for a check | Two records written for a test, with false findings of P3 | It counts only if the gateway surely had both results before the conviction |
| Excuse a second purchase, or a closed source, after 375 ms of silence at a healthy gateway | Nothing: it hid a real fault. Once it was gone, a starved gateway was seen to lose positions that it had already bought, 83 times in one run | No silence excuses either, and no silence moves such a position |
| Excuse a source that was closed after 2.5 to 3 s of its sender's silence | | It needs the full 3 s |

It was also wrong three times the other way. It took for a fresh start the check that a gateway owes once another has had the whole segment.
It looked for a ledger's outage only when a read was sent, and so blamed a new leader's first answer.
And it took a result for late only if its worker had read the cancel, which an aborted link takes with it.

## Simulated policies

Real workers began to pause segments that are not yet due, for up to 750 ms. I copied the rule into the simulated cores, with unit tests, and did not run a load before landing it.
Gateways took the pauses for lag. Three runs of `half-kestrel` had a median of 103 to 115 ms, a p99.9 of 1.56 s and a `work_ratio` of 1.37, against 50 to 54, 0.3 s and 1.07 for the release beside them.
Real ffmpeg had the same fault, more mildly, which a benchmark of the engine alone could not show. So the copy was useful, and one small run would have shown it sooner.
The rule now pauses for at most 100 ms, and the lab calls the engine's own code.

The lab's players step down past a trimmed rendition, as ours does in a browser. Before that, `fleet-lost` had about 1,400 stalls with no gap. It changes the measure and not the product, so compare incomplete segments across it.

## A load that fits the machine

I sized the capacity scenario from figures for camera footage, at 1.5 times what plain ffmpeg fits. On the machines that ran it, with the lab's grain, it was 2.7 times. `video.load` now measures first.

## The reference on one machine

All on virtual machines of 32 cores of AMD EPYC, with `settle_s=0`. Waits are p50, p99 and p99.9 in ms.

| `half-kestrel`, alternately, each with its own lab | Three runs |
|---|---|
| The last release | 53, 149, 374; 52, 146, 326; 52, 153, 439 |
| With turns on simulated workers | 47, 116, 251; 49, 117, 232; 49, 123, 231 |

The target for p99.9 is 218. About two fifths of the segments near it were rerun.

`kestrel` leaves such a machine no room. Each row is another machine, and the release was not run beside either.

| | Incomplete, of 360,000 | Of which gaps | Findings of P10 |
|---|---|---|---|
| With the new admission, and an audit that excused silence | 53; 4; 0 | 0; 0; 0 | 7; 0; 0 |
| At the end, with the stricter audit | 12,552; 0; 172 | 11,664; 0; 142 | 1,084; 0; 435 |

In the first finding of each bad run, a starved gateway had its results and did not list them, and another bought the segment again 2 to 3 s after its last byte.
The excess became gaps, and not refusals. Whether the change in gaps came from the code or from the machine is not known.
