# Results that wait unread

Replaced by [acknowledged-cancels](acknowledged-cancels.md).

## The problem

A ticket stands if its output came before the cancel, or if the gateway had stalled. The gateway knew of a stall by one sign: no event for 80 ms.
Any run that had begun before such a moment was paid. That was loose enough to [pay idle workers](../checks/checking.md#workers-that-deliver-nothing), so I narrowed it to 250 ms.

Then `cheats`, held to 7 cores beside other work, broke P8 3,246 times in 2.5 million checks. The loose rule had been hiding a fault. A gateway that is short
of CPU does not stall: its timers fire and its events go on, while results wait unread for seconds. It took those workers for silent, voided their tickets and ran the jobs again,
up to eight times in the record, which also kept it short of CPU.

## What was tried

Two loads, on a busy machine. *Short* is `kestrel` for 25 s on 22 cores, with 44 busy loops for 2 s. *Starved* is `cheats` for 45 s on 5 cores, where
most segments are lost whatever the build. Each row adds to the one before.

| | Short: P8 findings | Short: incomplete of 74,963 | Starved: P8 findings |
|---|---|---|---|
| The first version, `71b815b`, under its own looser audit | 0; 0 | 13,500; 9,487 | |
| Stalls excuse only 250 ms | 24; 150 | 8,586; 321 | |
| The gateway's message to itself, through a pipe, counts as a stall while it is late | 11; 0 | 3,450; 643 | |
| A void waits 1 s, and is dropped if there was lag nearby and the worker has been delivering | 0; 0 | 601; 0 | 211 |
| After a lag of 400 ms, whether or not it has | | | 104 |
| Waits for the gateway's lock count as lag | | | **0** |

I had assumed that the backlog was in the scheduler, where the pipe would see it, and so treated the first two remainders as bad luck at the start of a shortage.
The record showed otherwise: workers answered in 100 to 400 ms and were cancelled a second or two later, again and again. The queue was at the one lock that orders the dispatcher's
events, where each result waits twice. I should have read the record before the second attempt.

## The price of that

While it lagged, a gateway started no hedge and moved no job from a frozen worker, and it paid for runs that it cancelled. In the starved run a group of idle workers
ended 50,166 ahead, an eighth of one bond, and broadcasters paid seven times the value of what was listed.

## Against the first version

`kestrel` for 45 s on a slower machine, alternately. Its host was very busy for the first five runs.

| Commit | Stolen, s | Incomplete of 134,963 | p99 | p99.9 | Gateway cores | Audit |
|---|---|---|---|---|---|---|
| `71b815b` | 232 | 31,124 | ∞ | ∞ | 8.6 | 8 of P8 |
| `fa10cc1` | 256 | 49,910 | ∞ | ∞ | 7.3 | 26 of P9 |
| `71b815b` | 320 | 68,516 | ∞ | ∞ | 7.4 | 1 of P8 |
| `fa10cc1` | 303 | 65,912 | ∞ | ∞ | 7.0 | |
| `71b815b` | 170 | 0 | 691 | 1,020 | 8.1 | |
| `fa10cc1` | 3 | 0 | 903 | 1,320 | 7.0 | |
| `71b815b` | 6 | 0 | 570 | 937 | 8.1 | |
| `fa10cc1` | 3 | 0 | 574 | 917 | 7.3 | |

So the first version voided earned tickets too, and both collapse. The findings of P9 that I saw were fetches that got no answer in 2 s; the audit has since become stricter about those.
The sixth run is not explained: it had little stolen, and a stalled worker kept a job for 1,660 ms. It may have come from the suspended hedges.

## Asking the link

All of the above guessed, from signs about the whole process, at a fact about one link: is anything waiting on it? The link can say. It is caught up to a time if its reader's
last call that found the socket empty began after that time, or if the reader is still parked and a peek finds nothing. The reader asks for more only when it has dealt with
the last message, so that covers the kernel, TLS, the scheduler and the lock at once. The peek is made only for a run that already looks late.

- A worker is stalled, or a run overdue, only on a link that is caught up. So hedges go on while the gateway lags, and no worker is blamed for it.
- A cancelled run stays on the books until its link is caught up. If its result turns up, it is paid and compared, and a wrong one is disputed. If not, it is void.
  An idle worker now earns nothing from a gateway's lag. Credits, the long lag and the two overlapping rules went.
- A pause of the whole process is taken out of each worker's silence. It used to start the count again, so a gateway that paused often never found a stall.
- With false stalls ruled out at the gateway's end, the limit went from 250 ms to 230, looked at on every tick. The longest hold in `kestrel` went from 275 ms to about 250.

One run of `uneven` on three cores, about half of what it needs, still voided an earned ticket. Its record was not kept. The worker saw the cancel over 2 s after it had
replied, which fits a machine too starved to move packets or to run that worker. So results now count until 2 s after the gateway last lagged.

That guess was probably wrong. Two runs of `kestrel` on a very busy host then voided three earned tickets, all given to one worker, 3 to 4 s before the scenario kills it. A write to
a dead worker failed, and closed the link with its results still unread in the kernel. A failed write now ends only the sending. The grace stays, for a whole machine that stalls.

A review of the first version of all this found three ways to use it, each shown by a test:

| What a worker could do | Fix |
|---|---|
| Go silent on purpose, and then send its cancelled result to second a colluder, in place of the honest check: 76 of 79 checked jobs were listed wrong | A result read after its cancel can accuse, but vouches for nothing |
| Be accepted as a hedge, be found wrong through the honest run's late result, and still be listed | A dispute takes back what is accepted and not yet listed |
| Send one-byte TLS records without pause, so that its link never caught up, and be paid for 60 jobs of 60 that it never ran | Without lag, a hedge waits 500 ms for a link and a void 4 s. A worker with 32 open cancels gets no more |

A second review found that a late result with nothing to be compared with was paid unchecked, 99 times of 99, and that it kept its job from its whole operator. It is now sampled like any other, by a referee.

I had argued that a late result was "like any other". It is not: its worker picks the moment, after the coins are flipped.

On its own this did nothing for a gateway that stays short: 28,224 of 30,000 segments incomplete on four cores, against 28,006. [Shedding](../overload/falling-behind.md#shedding-running-channels) did.
