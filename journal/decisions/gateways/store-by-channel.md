# A smaller store, which also counts viewers' downloads

**The problem.** The store, the HLS handler and the readers' queue had 2,814 lines, and much of that was two mechanisms where one would do.

| Was | Is | Why it is enough |
|---|---|---|
| A map of all blobs with reference counts, a map of segments, a wheel of expiries, and a map of channels' readers with its own sweep | One list of segments for each channel | Every request names its channel, and a channel has about 20 segments. Nothing is hashed into a map, and the clock is read once a channel |
| One loop to expire, one to repair with a rule for when to skip its scan, and one goroutine a link to ping | One sweep, four times a second | It is one pass over those lists |
| Downloads had their own table, their own share of the budget and their own eviction, beside the store's cache of fetched bytes | The store lends a blob. One that expires while it is lent joins the fetched ones, and the same eviction serves both | A held segment was counted twice while it was read |
| Two counters of turns, so that the gateway's own pause did not look like a peer's | Silence is timed by the gateway's one clock of waking time | It also keeps a gateway that wakes from sending every pending copy a second time |
| A peer's refusal was remembered for a second | Gone | Every answer says how full the peer is |
| The queue wrapped the response, and took headers back when it refused | The handler asks for its turn before it writes | |

## A fetch that timed out

One run with a starved machine broke P9 once, by a request that got no answer in 2.1 s. It came before the run's fault, and the gateway that was asked was idle for its last second, so it was waiting for a peer, or the lab's own 2.3 s of lateness was counted.
The record is too thin to say which. But the store had a way to cause it: a fetch queues behind the gateway's copies on the same link, always went to the first holder, and tried the second only after 1.5 s. It now starts with the holder
whose link is not backed up, and brings in the other after 600 ms. It does not if that link is slow too, since the trouble is then the gateway's own line.

## A refused channel's readers

In `redialling-readers`, accepting, reading and closing connections took about 40% of a gateway's profile. A reader of a channel that lists nothing hangs up after a second, and a reader of one that never began gets a 404 at once, and asks again.

- A reader who has left is not answered. The 503 that it got was a write to a closed socket, and took a turn in the queue.
- Once a channel has listed nothing for 6 s, its blocking reloads get their 503 after 750 ms, so the connection is kept. HLS allows that, and hls.js then reloads without the directive.
- A blocking reload of a channel that is off air gets its 404 after the same 750 ms.

Not chosen: a server of our own for `/hls/`, since the kernel is half of a connection's cost; and learning each reader's patience, which gains nothing for a channel that lists a gap every 2 s.

I could not show a gain. In four runs on quiet machines, two with these changes, three had almost no new connections. The fourth, which had them, was starved, and its storm probably came from readers of channels that were on air and over a second late.
Answering those early would make real players back off, so the remedy there is admission.

## Repairs

A survivor copied 3,450 segments in the 1.4 s after a gateway died, just when that gateway's channels needed its CPU. It now waits 1.2 s, not 0.5, and skips what has left the playlist. It cannot wait longer, since a second death 2 s later must lose nothing. That was not timed by itself.
