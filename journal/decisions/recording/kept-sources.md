# The sources of gaps are kept

## The problem

A segment that is not listed within 6 s is a gap for good, and its sender dropped the bytes. So an outage of the ledger or the workers cost a recording video that nobody could make again.
With the whole ledger down for 60 s, each channel lost 54 s. A playlist cannot take a late segment, and a recording is the playlist's copy, so the video has to be kept beside it.

## Where a source waits

The sizes are for ten minutes of 100 channels at 6 Mbit/s, which is 45 GB. Only the last row was built.

| Option | Crossings of a source | Why not |
|---|---|---|
| The sender keeps it until the ledger is back | 0 | One copy, in memory. An ingest process has 8 MB for a channel, and ten minutes take 450 MB. A publisher may exit first |
| Two gateways' disks, drained to recorders later | 3 or 4 | This was the plan. Gateways have no disk to speak of, and would need their own shares, erasure and draining, which recorders need anyway |
| The gateway keeps what it has read already | 2 | It saves one crossing, but only if that gateway lives and had read all of it. The sender's path would be needed too |
| Recorders write it straight to the store | 3 | Without the ledger, nobody knows which recording it is of, or whether it is allowed. It would need a second area with its own erasure and retention |
| Always keep every source | 2, always | About as many bytes again as a recording has, when nothing is wrong. The `source` rendition is that, for those who want it |
| **The sender offers it again, and any gateway passes it to two recorders' disks** | 3, only for gaps | Built |

The sender is the one place that knows of every loss, whatever the cause, and it has the bytes until somebody confirms. So there is one hook, at the end of a flight, for all four protocols.
The two recorders are the channel's owner and backup, which are in different zones already. A recorder now takes sources before its first feed, so one that restarts in the outage still helps.

In the store, each source is an object in its recording's folder, which no pack names. Deletion, retention, namesakes and backups needed no new code, and no playlist can reach one.

## Which sources are allowed

This is version 8's rule. [Dated orders](dated-orders.md) and [one exit](one-exit.md) have replaced it.

A gateway in an outage goes by an old copy of the ledger, and its sender may have been ordered off meanwhile.

| Rule | What it gets wrong |
|---|---|
| Only positions that are gaps in the recording | This was the plan. It loses all that an encoder sent before it left during the outage (21 segments in the test), a segment refused for an overload, whose position is used again, and what precedes a restore. It also takes an ended sender's video at its successor's gaps |
| The gateway stamps each source with the terms that it knows | A publisher that was cut off during an `end` delivers later, and gets the new stamp |
| **The sender carries the terms that it had when the segment began, and a recorder compares them with the ledger's** | The sources of up to 12 s before an order arrive after it, and are left out |

The terms are a hash of the channel's creation, its count of ends, its stream key, its owner and whether it is recorded. If they are the same at a read that began after the source came, no order preceded it.
If they differ, the source is kept only where its broadcast was listed after it. The same value tells a sender that its channel is recorded, so other channels send nothing.

## Sharing the disk

| Option | One account alone gets | Another is sure of |
|---|---|---|
| A fixed share for each account | 1/N, though one platform may own nearly every channel | 1/N |
| Up to four times what is free | 80% | Less and less: 16%, then 3% |
| **All of it, and the largest account loses its newest when another needs room** | 100% | 1/N of those that need any |

## Figures

Real ffmpeg sent a film of 90 s six ways: RTMP and SRT, each through an ingest process and straight to a gateway, a publisher, and uploads. Each export was decoded and compared with the film.

| Fault | Senders with every frame | Sources kept, each |
|---|---|---|
| The ledger is killed for 60 s | 6 of 6 | 27 |
| It is paused for 60 s. A gateway dies, one recorder comes back empty, and the other dies | 6 of 6 | 27 |
| All workers are killed for 60 s | 6 of 6 | 27 or 28 |
| The ledger is killed, and then one of only two gateways (run once) | 6 of 6 | 27 or 28 |
| The ledger is killed, with low latency, and a gateway and a recorder pause (run once) | 6 of 6 | 27 |
| The ledger is killed for 285 s (run once) | 3 of 3 | 140 |
| The ledger is restored from its archive | 2 of 2 | 13 and 15 |

An outside checker ran 24 channels through a dead ledger, a cut of 78 s and paused workers. It fetched 1,181 sources. Publishers and living ingest processes lost none.
One uploader lost 11, because the gateway with its broadcast died in the outage, and so did one encoder on that gateway's own port, with 3.

When nothing is wrong, a gateway makes one hash for each recorded segment and asks for the list of recorders every 2 s. These are 200 recorded channels on three cores, run in turn, with 0.2 to 0.6% of the time stolen:

| | Wait at p50, ms | At p99 | Gateways' cores | Ledger's cores |
|---|---|---|---|---|
| Before | 36.0, 37.1, 37.2 | 66, 69, 69 | 0.75, 0.73, 0.74 | 0.49, 0.47, 0.50 |
| After | 36.6, 36.9, 41.0, 35.6 | 69, 69, 117, 63 | 0.73, 0.75, 0.69, 0.71 | 0.48, 0.51, 0.48, 0.46 |

I ran a benchmark on the same cores during the third run, and so made a fourth.
That benchmark, `BenchmarkTakingASource`, signs, checks and syncs 414 to 448 MB/s on three cores, which is about 550 channels of 6 Mbit/s. It shared those cores, and leaves out TLS.
The 6,000 channels of the reference would need 9 GB/s for two copies, so about twenty such recorders. That was not run.

## Wrong guesses

- I first filed a source under the newest recording that had a gap at its position. A simulation showed that positions are used again: the last sources of one broadcast went to the opening gaps of the next. A recording that has the source's broadcast now comes first.
- When the next recording was deleted, I tried to tell by dates whether a source had been its. A recording's opening gaps have no dates, and 2 of 300 seeds or more still went wrong. The rule now compares the ledger's date at the source's confirmation with that of the recording's last pack. 1,500 seeds pass.
- A refused source was sent again every second, which doubled a sender's traffic for as long as the recorders were away. The rest now doubles, up to 16 s.
- My first test with no workers kept nothing. Its channels listed their source, which needs no worker.

## Left

- A source that only one recorder could take is not copied to a second later.
- A publisher that signs sources without broadcasting them gets storage with no ticket. It is held to real time at each gateway, and the bytes count toward its account's storage.
- The lab's senders do not offer sources, so its audit has no rule for them.
