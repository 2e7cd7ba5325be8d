# A simulation of cheats against the scheduler

## The problem

A tester found two cheats that the scheduler let through, with no fault. Each needed a pair of things that no test had together: a stamp on a wrong output, and wrong parts beside workers that sign none.
The lab has more kinds of cheat, but a run takes minutes, and its audit excuses what it cannot time.

## The design

`TestCheatsThatStampWithholdDelayAndContradictThemselves` runs the real scheduler on the pretend clock of its unit tests. A seed is 432 segments of 12 channels, half of them in parts and one damaged, and takes 0.3 s.
Four cheats at a time spoil one task in six, from a random part on. They also stamp, withhold their end, delay it or their parts, answer cancels with results, or sign parts and a whole that differ. Two that spoil the same parts agree, so they collude by chance.
All, half or none of the honest workers sign parts. The referee is sometimes frozen, and sometimes full. The pipeline and the docket are stand-ins.

Outputs have bytes here, one for each part. The older tests have only hashes, which is why none could hold a part against a whole.

| Rule | Breaches in 24 seeds, before the fixes | Seeds with one | In 400 seeds, after |
|---|---|---|---|
| Nothing is published while a check of it is open | 1,980 | 24 | 0 |
| No part stays beside a listed whole that contradicts it | 152 | 19 | 0 |
| Each signer of refuted bytes is accused | 62 | 9 | 0 |
| Nothing that is listed whole fails a later check | 22 | 11 | 0 |
| Nothing that a referee has refuted is published; what it refutes later is withdrawn; no honest worker is convicted | 0 | 0 | 0 |

`-cheat-seeds 400` gives the last column. The first version of the fix passed the tester's cases, and still failed 3 of 100 seeds: [a look back](../../bugs/checks/doubted-output-is-listed.md) could fall on a segment that was not yet listed.

## What it does not cover

One gateway, one engine, and no lost links but those that the scheduler ends itself. Its referee is right by construction, so "no honest worker is convicted" tests only who is put before it.

## In the lab, before and after

One run of 180 s each, on four cores of a shared machine. `cheats` was cut to 400 channels and 100 honest workers, with all of its cheats. The later build has other fixes too.

| | `cheats`, before | After | `cheats-in-parts`, before | After |
|---|---|---|---|---|
| Keys caught | 43 of 60 | 42 of 60 | 67 of 71 | 72 of 75 |
| Wrong outputs that met a check | 100 of 340 | 93 of 353 | 69 of 344 | 93 of 364 |
| Honest workers convicted, promises broken, segments incomplete | 0 | 0 | 0 | 0 |
| Wait at the 99th percentile | 215 ms | 246 ms | 449 ms | 478 ms |
| At the 99.9th | 737 ms | 1,150 ms | 819 ms | 831 ms |
| Stalls in a viewer-hour | | | 6.6 | 7.1 |

The checks that now come before a listing should lengthen the tail. One pair of runs cannot say how much of the 413 ms is theirs.

## More runs, against the last release

Each cell is one run on the same four cores. The first of each three for `cheats` is the run above.

| | f416694f | Later builds |
|---|---|---|
| `cheats`: keys caught, of 60 | 43, 40, 40 | 42, 42, 40 |
| Wrong outputs listed | 240, 181, 256 | 260, 336, 293 |
| Wait at the 99.9th percentile, in ms | 737, 716, 694 | 1,150, 673, 1,140 |
| Without `endless`, 150 s: caught of 58; listed; that wait | 39; 273; 661 | 36; 248; 682 |
| 12 lone cheats that come back under new keys, 90 s: caught; listed for each; that wait | 360 of 364; 4.8; 835 | 351 of 352; 5.3; 969 |
| `cheats-in-parts`, 120 s: caught; listed; that wait | 52 of 56; 176; 1,430 | 56 of 61; 221; 760 |
| `checked`: caught of 15; listed; incomplete of 900 | 15; 0; 22 | 15; 0; 29 |
| `sample-leak`: jobs that looked unchecked, and were checked | 122 of 3,314 | 117 of 3,052 |

No run convicted an honest worker or broke a promise. More wrong outputs were listed in all of the first three, so the run with 350 keys was added. A key's count is geometric, and its difference there is within the noise.

The 99.9th percentile is the 36th slowest segment. In both slow runs, and in one of the release's, waits of about 1.6 s went on for over 90 s. Those that were read had a copy at an `endless` cheat, which signs nothing and so stays.
Without that cheat the builds differ by 20 ms. So a general cost of 400 ms is not real. One against that cheat is neither shown nor ruled out by three pairs.
