# A gateway that falls behind

Replaced in part by [admission](admission.md).

## The problem

Some runs of `kestrel` did not degrade but collapsed, and stayed so: 358,515 of 360,000 segments incomplete, gateways at 12.7 cores in place
of 8, and workers nearly idle. Each began when the machine was briefly short of CPU.

I put the first few down to a busy machine, and noted it as a limit. That was wrong. A cause that lasts two seconds should not
have an effect that lasts two minutes, and it then happened in one of three runs on a machine with nothing else on it.

## What kept it going

Lateness made more work in three ways:

1. Readers gave up on a late playlist and reconnected elsewhere. An accept, a new watch and a close cost more than the read.
2. Each late segment got a `102 Processing` every 250 ms. With 1,500 in flight that is 6,000 writes a second, more than all normal traffic.
3. Publishers resent after 800 ms, again and again, and each gateway paid workers for the same segment.

The goroutines that read workers' results waited in the same queue as all of that.

## What was changed

- The public listener yields before each accept, and rests as long as the yield took. While goroutines wait for a core, new connections
  wait in the kernel, where they cost nothing. It needs no threshold of load. Lateness of the gateway's own timer would not have served as a
  signal, since a timer's goroutine runs next, ahead of the queue.
- Progress is sent every 500 ms.
- A publisher doubles its patience with each resend, and after each false suspicion.

Answering 503 under load was considered and not built: it prompts the same reconnects.

## Measured

`kestrel` on 15 machines, with each gateway held to one core, which is about 70% busy, and all ten paused for 2 s. One run each, 104,963 segments.
Both have the publisher's change.

| | Incomplete | Gaps | 20 s later |
|---|---|---|---|
| Without the first two changes | 79,800 | 38,280 | Every segment incomplete |
| With them | 3,491 | 1 | None incomplete, median 474 ms |

The publisher's change alone did little: after a power loss on all five ledger nodes, 15,666 segments were incomplete against 19,672, but that run ended
before it had recovered, so the two cannot be compared. Those lose their top rendition for about 12 s, because segments that waited at
several gateways are then transcoded by each.

## After all ledger nodes fail

I took the repeated work for the whole cause, and it was the smaller one. `kestrel` was cut to 900 channels, 4 gateways and 120 workers,
and all five ledger nodes were killed for 2 s. The machine was busy. Each row adds to the one before; pay is over 20 s, or 28 s where starred.

| | Incomplete segments, each run | `pay_ratio` |
|---|---|---|
| Before | 1,670, 1,796, 1,838 | 1.094\*, 1.105, 1.077 |
| The leader holds a second gateway's open while the first works | 1,679, 1,382 | 1.066\*, 1.062 |
| One late job does not start the shedding, nor does a backlog that has lost a quarter | 420, of which 18 gaps | 1.056 |
| Jobs wait oldest first, not in order of arrival | 0, 1,261, 516 | 1.035, 1.095, 1.060 |
| An eighth is enough, but only for 6 s | 2, 7, 32 | 1.045, 1.049, 1.050 |

In the run with 516, one gateway's backlog shrank too slowly. In the one with 1,261, commits were slow throughout. The limit of 6 s came from
a test: overload that arrives in bursts also shrinks between them, and was never noticed.

Holding the answer was chosen over an answer of "another has it". That needs no new frame, so old gateways gain too, and nobody polls through the log.
A claim that lasts a fixed time would be too short for a backlog, or too long for a pause. It lasts while the gateway is heard, so gateways now echo
every beat. A gateway that fails a segment and stays connected keeps its claim for the rest of the 2 s.

## A shortage that lasts

A gateway that stayed short of CPU still took new broadcasts, and all of its channels paid for them. Now it refuses them as `unavailable`, so that a publisher
tries every other gateway; `overloaded` would send it to only one more. Ten times a second the gateway sends itself a byte through a pipe. It is behind
if that takes over 10 ms or all of its cores are 90% busy, and short once it has been behind for 5 s more than it has not.

The first signal was the Go runtime's mean scheduling latency, and it passed its test under a flood of requests. Then a gateway of a small `kestrel`
was made to share its core with three busy loops for 14 s. The p99 wait rose to 1.5 s and it never noticed, because its backlog lay in the kernel's list of
ready sockets, which the runtime does not time. The byte queues in that list. In the same trial it was short about 5 s after the loops began, and no longer about 5 s after they ended.

## Shedding running channels

Refusing new broadcasts did nothing for a gateway that already had too many. `uneven` needs 4 to 5.5 cores, depending on what else the host does. On three it listed 5 to 8% of its
jobs, and broadcasters paid 7 to 13 times the value of what was listed. Every segment waits in the same queue about ten times, so all of them were late together.

Now a gateway refuses a share of its channels, chosen by a secret hash so that the same ones stay out, and steers that share by its lag. The refusal is `overloaded`, which a
publisher tries at just one other gateway.

That exposed the yielding listener. It took one connection for each two waits for a core, which at 10 ms of lag is 50 a second. Thousands queued in the kernel, mostly abandoned,
and behind them waited publishers and viewers' fetches. That queue was the source of the findings of P9, and the gateway could not see it, so it shed too little.

Three loads, each `uneven` for 40 s on a shared machine, whose speed moved by a quarter between runs. Every run is listed.
*Lasting:* everything on three cores. *Brief:* the four gateways on two cores, all paused for 2 s. *Tight:* the same on one core, which they fill to 93% without the pause.

| New connections | Shedding | Lasting: jobs a second of 4,000; `pay_ratio` | Brief: incomplete of 40,000 | Tight: incomplete | Runs that broke P9 |
|---|---|---|---|---|---|
| Yielding listener (`54acfdd`) | None | 319, 200, 283; 7.2, 13.1, 10.3 | 3,731; 0; 0 | 20,091; 12,692; 16,898 | 2 of 9 |
| The same | Yes | 1,622; 1.44 | 2,675 | 14,136 | 1 of 3 |
| No limit | Yes | | 23,595 | | 1 of 1 |
| Blocking reloads wait in the handler | Yes | 1,259, 1,805; 1.16, 1.07 | 3,338; 2,293 | 31,472 | 0 of 5 |
| Reloads wait in a line, newest first | Yes | 1,584, 1,462; 1.14, 1.12 | 0 | 25,493; 27,801 | 0 of 5 |
| **Pushes wait in it too** | **At 75 ms of lag** | **1,642, 2,163; 1.09, 1.11** | | **23,352** | 0 of 3 |
| The same | At 200 ms | 1,725; 1.11 | | 22,057 | 0 of 2 |
| The same | At 350 ms | 1,679; 1.16 | | 24,170 | 0 of 2 |

The line accepts each connection, peeks at its first bytes, and holds it with no goroutine and no buffer. **It loses the tight case to the old listener**, whose queue in the kernel cost
nothing at all, and which recovered by itself in half a minute. It was chosen because P9 is a promise, and because those lost segments are mostly refused and not paid for:
`pay_ratio` was 1.2 against 1.5 to 2.1.

My wrong guesses:

- That shedding would make the limit on connections needless. A refused channel's readers reconnect for as long as it is refused, and cost more than its segments would have.
- That one lost segment was proof enough to start. After a 2 s pause that refused 3,318 segments where 20 had been lost. It now takes 5 s of shortage, and a fifth of segments lost.
- That a looser aim for the lag would admit more. Past a wait of about a second readers give up, the cost of a channel jumps, and the share swings.

In the brief load, the first three figures with shedding had that eager start.

On a slower machine, `kestrel` for 40 s, alternately:

| | Build | Incomplete of 120,000 | Of which gaps | `pay_ratio` | Audit |
|---|---|---|---|---|---|
| Its host took 210 to 366 s of CPU from each run | `54acfdd` | 111,151; 75,092; 88,470 | 104,588; 39,344; 51,299 | 6.76; 1.86; 2.27 | P9 in all three |
| | `f26aefe` | 85,050; 90,090; 93,418 | 6,202; 7,694; 2,473 | 1.16; 1.21; 1.11 | P8 in two, [since fixed](../payments/unread-results.md#asking-the-link) |
| Held to 18 cores, with a quiet host | `182f30c` | 62,481; 54,915; 55,013 | 1,294; 3,252; 8,677 | 1.08; 1.08; 1.14 | Clean |
| | The same, aiming at 200 ms | 59,021; 58,010; 58,282 | 6,521; 5,261; 8,699 | 1.11; 1.10; 1.14 | Clean |

So on a host that stalls, shedding saves money and the promises, but no segments. It also sheds too much at first, about 90%, and takes 10 s to settle.
