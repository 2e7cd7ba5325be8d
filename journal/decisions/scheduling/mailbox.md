# One goroutine owns the scheduler

## The problem

Every message from a worker, every chunk and every tick took the gateway's one lock, and tickets were signed under it. An earlier trace, not repeated here,
found the lock held a fifth of the time, and yet waited for 100 to 500 ms on average when CPU was short: each hand-over needs the next holder to get a core.
Results were read 7 s late at p99. Healthy workers then looked congested, results that had come in time were judged by when they were read (P8), and a third
copy was bought while two lay unread (P10).

## What was built

Readers hash and check outputs, and post. Writers sign tickets and encrypt. One goroutine takes the whole mailbox at each turn, and wakes each writer once.

| Choice | Taken | Why not the other |
|---|---|---|
| The mailbox | A buffered channel, and a second one to wake | A slice under a mutex brings the convoy back in small: the runtime can preempt its holder, and not the holder of a channel's lock |
| Progress and heartbeats | Stamped when read, and left for the next turn | They are two thirds of the messages, and nothing waits for them |
| What a reader knows of a task | A table that the link's writer fills before it sends the task | Asking the scheduler is the wait that had to go |
| The payer | Its own short lock | Admitting a segment by the mailbox would add two wake-ups to each. But funds are *released* by the mailbox, or that could overtake the tickets that they were held for |
| Deadlines | Scanned at each tick | A heap would save little. `BenchmarkScheduler` has the whole scheduler at 45 to 50 µs a segment from 600 to 6,000 channels, or 100 to 150 on one core of a busy machine with the collector. A long queue doubles that |

The owner still makes two cheap system calls, and only for a link that already looks late or owes an answer: it asks how many bytes have arrived, and whether the socket is writable.

## Judging by arrival

A message now passes three queues: the kernel, the reader and the mailbox. For each, a count is fixed first and then waited for, so a worker that sends without pause
cannot put a timeout off. "The mailbox has nothing of this link" would have been simpler, and a chatty worker could have kept it false for ever.

- At a listing, each link that owes an answer for that segment has its byte count noted. A result whose read began before that count is earned, however late it is handled.
- A hedge that had to wait for room first reads up to the moment at which it became possible. Before, it had read only up to the attempt's deadline, which might be seconds old.
- A listing's review waits for the same, on the links of its cancelled tasks.
- A writer that was over 20 ms late tells the scheduler, which moves that worker's deadlines by as much.

## One byte of urgent data

The kernel counts TCP's urgent byte as received, and no read returns it. So the reader never reached the count, and that worker had no timeouts.
`SO_OOBINLINE` puts the byte in the stream, where it breaks TLS and ends the link. It has to be set before `listen`. I first meant to set it at `accept`, but by my reading of the
kernel a second urgent byte makes it skip the first while the connection still waits in the queue. Counting with `SIOCINQ` instead misses a read that is under way, which is the
very case of a gateway without CPU.

## Results

One run each, on machines of 8 cores that `base` keeps 80% busy. The second column also has leases that are confirmed before a purchase. `base` and an eighth of `kestrel` show the cost.

| | Before | Mailbox |
|---|---|---|
| `flood` | 5,493 gaps and 55 findings of P10; 7 and 20 in a second run | No gap, no finding |
| `gateway-frozen` | 429 and 860 gaps; 142 and 11 findings | 1 gap, no finding |
| `starved`, on 4 cores | 510 and 340 gaps | 45 |
| `base`: p50, p99, gateway cores | 59, 277, 2.53; 64, 324, 2.50 | 63, 319, 2.42 |
| An eighth of `kestrel` | 52, 151, 1.76 | 57, 172, 1.87; and 52, 160, 1.95 in the next build |

So the mailbox costs 0 to 10% of a gateway's CPU in wake-ups, and no wait that these runs can tell from noise.

`BenchmarkLinks` takes a segment through the mailbox, TLS and the checks, with the workers' end included. On one core of a busy machine that is 0.9 to 1.0 ms at 8 KiB and 10 ms at 1.5 MB,
with 2 links or 64. Signatures are a third of the first.

## What failed

- **Leaving early chunks for the next tick**, to save their wake-ups. Gateways took 1.83 to 2.07 cores with it and 1.77 to 2.02 without, in four runs each. Removed.
- **Adding up late ticks as the gateway's lag.** It sat at its cap of 1 s with half the cores free, since it measured the Go scheduler and not the work. Removed.
- **One ping for an idle link.** Pings replaced a separate roll call. A link that had lost its one ping in a partition never sent again, so it never failed. They now repeat.
- **A panic in the owner** first ran its deferred calls, which waited for the rest of the fleet, and the process hung. It now exits first.
