# Making `memory_mb` a bound

## The problem

`memory_mb` set the store's size, a limit on sources that had already been read, and Go's soft limit. Everything before that had a constant
of its own or nothing: 2 GiB for bodies, each then held two or three times, 20 MiB for each RTMP connection, 32 MiB for each segmenter.

Each row is 4 s of one kind of client against a gateway with 256, beside an ordinary channel with 1.5 MB segments. One run each, on a busy
32-core AMD EPYC. "Before" had a fresh gateway for each row. "After" is one gateway's running peak, so it can only rise down the column.

| Clients | Before, MB | After, MB |
|---|---|---|
| 32 uploads of 60 MiB | 3,434 | 52 |
| The same, chunked, and never finished | 2,045 | 144 |
| 64 pushes of 20 MiB, short of their last byte | 1,323 | 152 |
| 512 pushes that claim 8 MiB and send a byte | The ordinary channel was refused | 152 |
| 32 RTMP streams of large frames that make no segment | 1,015 | 152 |
| 16 SRT callers that ask for a minute of latency | 450, and rising | 163 |
| 5,000 reloads a second, abandoned after 100 ms | 223, with 20,542 goroutines | 187, with 1,098 |
| 1,500 request heads of 2,500 short lines | 407 | 187 |
| 16 channels of 6 MiB segments flat out, with viewers who never read | 336 | 215 |

Then for 40 s, with two gateways and real video over RTMP from ffmpeg as the ordinary channel, fetched through both:

| Load | `memory_mb` | Peak | The ordinary channel, at 3 Mbit/s |
|---|---|---|---|
| 32 uploads of 60 MiB of real video, before | 256 | 3,247 | Whole |
| The same, after | 256 | 110 | Whole |
| 32 uploads of 9 MiB, some of which fit | 256 | 206 | No gap |
| Every kind at once, and 3,000 held reloads with 15 KB of headers | 256 | 280 | No gap |
| The same | 128 | 153 | No gap |

With every kind at once the gateway used 3 to 4 cores. I did not profile it, and suspect the collector, working near its limit.
Of the reloads I reproduced the pile of goroutines, but not gaps on other channels: the gateway had cores to spare.

## The options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| One semaphore | Whoever comes first takes all, and a channel on air is then refused |
| Evict the largest holder | Sixteen greedy channels that share 80 MB hold 5 MB each, which is less than an ordinary one needs. Paid segments cannot be evicted anyway |
| Wait for room | A waiting client keeps what it has, so two half-read bodies block each other |
| Reservations, and a share of what is free | Chosen |

A listed segment reserves room for its channel, so the guarantee is earned by being on air and needs no eviction. For the rest, an owner may take as much as
it leaves free, as in a switch's shared buffer. So one client never has it all, and the rule has no constant to tune.
A reservation is what admitting a broadcast against memory will need, too.

Bodies and RTMP messages are allocated by doubling as bytes arrive. A push that fits its channel's reservation is allocated whole, so the usual path copies nothing.
Uploads are parsed as they arrive, and are held once.

Viewers are the exception: their oldest download is cut off, since refusing the newest would let a few who never read keep all others from listed segments.
A segment is counted from before it is fetched from a peer, once however many read it, and whether or not the store has it too.

## `fastget` is gone

It saved the goroutine that notices a closed connection, and that was the fault. A playlist read over loopback, with its client, on one core,
took 17.8 to 18.2 µs with it and takes 22.6 to 24.9 without. At 12,000 reads a second that is 0.07 of a core. A read that waits also keeps that goroutine and
its buffers: `gateway-cpu.md` measured 52 MB for those at a `kestrel` gateway.

## Found on the way

- A head of 16 KB in short lines costs `net/http` about 250 KB, with no key. Lines are now counted as they are read.
- One audio frame kept alive the whole run that it came in, which may be 10 MiB.
- gosrt's receive buffer has no limit, and the caller chooses the latency. It can only be watched, every 50 ms, so SRT is counted after it is allocated.
- The store reserved at most an eighth of itself for a segment's outputs, whatever their bound. It now covers the bound.

## Wrong guesses

- I reserved four times a segment. A channel whose segments were being retried had three in flight, needed more, and was dropped. It is five now.
- I expected the budget to be enough to protect channels on air. Segments that are listed fill the store, whose bytes cannot be taken back for 26 s. So a filling
  store refuses channels that are ahead of real time, new, or growing. At first a newcomer yielded only once the store was 13/16 full.
  With 128, the ordinary channel then lost 10 of 20 positions, because newcomers had taken the room that it had yet to grow into. Counting that growth fixed it.
  Counting the newcomer's own growth too was worse: it refused the ordinary channel, which nearly fills so small a store by itself.
  This is still no reservation. Channels in real time that are past their first 12 s are equals, and too many of them lose segments alike.
- With 128 and every kind at once, the peak was 164 MB, over the bound. I blamed Go's limit, which leaves out the program's own pages, but lowering it by 16 MB gave 163 twice.
  Giving no connections for the first 48 MB gave 153.
