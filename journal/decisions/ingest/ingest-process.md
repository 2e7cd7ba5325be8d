# A process that holds the encoders

## The problem

ffmpeg does not redial. So a gateway's crash or restart ended each of its RTMP and SRT broadcasts, and a full gateway refused encoders while others had room. `tombola publish` lost nothing in the same faults.

## The design

`tombola ingest` is the gateway's ingest code on top of the publisher's sender, for many channels.

- **Gateways sign.** Released verifiers need one key on a delegated source and on its seal. A source's digest leaves out its signature, so two gateways that sign one segment agree on it, and the playlist needed no change.
- **`Delegated` meant two things.** It now says who signs. `Pinned` says that the sender cannot move, which is true only of uploads.
- **The link is HTTP/1.1 over mutual TLS,** so the publisher's failover and the gateway's reader of pushed segments are used as they were. Other calls are JSON, and a test pins their fields.
- **It holds no channel's record.** Each segment carries its stream key, which the gateway checks at every chunk. So an order drops an encoder within 250 ms, and no cache can be stale.
- **A handshake asks each gateway at most once,** for up to 3 s, and the encoder is told the refusal that says most. A segment asks only one more, as a publisher's does.
- **A channel goes back** to its first gateway once that has been calm for 10 s and has room. Otherwise each restart would leave more media crossing between machines.
- **It has no port for staff.** It pushes troubles, frame counts and a check-in to gateways, which answer for health already. The ledger keeps only its addresses.
- **`/readyz` fails only if another process would do better,** since a balancer then closes its connections.
- **A gateway's own ports** use the same client, through its own link port.

| Option | Judgement |
|---|---|
| Pass live sockets between gateways | Not built. It means serialising TLS, SRT and the segmenter, and does nothing for a crash |
| The ingest process signs | No. Released players would refuse its proofs |
| It follows the ledger's channels | Not built. It would cost each process a gateway's registry, to save one call for a handshake |
| HTTP/2 | Not built. One segment would wait behind another's bytes |

## What it costs

All runs are `tombola-lab` on four cores of a busy machine, alternating with `0855db6f`. The first two have one channel, real ffmpeg workers and 15 segments.

| RTMP, ms | Straight to `0855db6f` | Through an ingest process |
|---|---|---|
| 720p30, median wait | 82; 102; 122 | 98; 90; 142 |
| of which until a worker has the trailer | 55.4; 55.9; 57.8 | 58.5; 57.3; 60.7 |
| 1080p60, median wait | 109; 195; 209 | 156; 135; 214 |
| of which until a worker has the trailer | 27.2; 27.3; 29.6 | 29.1; 29.1; 30.0 |

The medians follow the machine's load, and show nothing. The way to the worker is steadily about 2 ms longer, so "no slower" is missed by that much. Other changes since that release are in these figures too.

A later trial did not find the 2 ms, though nothing had been changed for it. It ran both builds at once on the same cores, with simulated workers. Until a worker had the trailer took 35.5, 36.2 and 35.8 ms against 35.0, 35.1 and 35.2 at 720p30, and 19.0, 12.8 and 18.9 against 18.7, 13.3 and 18.4 at 1080p60.
Timestamps in both processes put the trailer at the gateway's pipeline 0.35 ms after its cut, and at the worker's link after 0.7. So the hop costs about half a millisecond, which is its wake-ups.

| 50 channels of 6 Mbit/s, simulated workers | `0855db6f` | A gateway's own port | An ingest process |
|---|---|---|---|
| Median wait, ms | 87 | 77 | 78; 72; 73 |
| Gateways' cores | 0.44 | 0.51 | 0.41; 0.38; 0.39 |
| The ingest process's cores | | | 0.138; 0.125; 0.132 |
| Its peak memory, MB; 60 with one channel | | | 437; 441; 432 |

So a channel takes 2.6 ms of its CPU a second, and 7.7 MB. A gateway's own port costs about a sixth more CPU than it did.

## What failed

| Try | Result |
|---|---|
| [One write for a chunk's TLS records](ingest-process.one-write.patch), since writes were 28% of the profile | 0.130, 0.125 and 0.127 cores: no gain. The cost is probably in the bytes and not the calls, though I did not count the calls |
| [The gateway's pace of garbage collection](ingest-process.paced-collector.patch) | 294 MB, but 0.153 cores, in one run. That is an even trade, and `memory_mb` makes it anyway when memory is short |

## Wrong guesses

- I expected to delete the sending away of senders. Uploads are still cut in a gateway, and need it. So do the encoders of a gateway that is cut off from all the others. It no longer drops an encoder for any other cause.
  The manual of 0855db6f tells both kinds of sender to expect `connect to another gateway`, so those two cases stay. The judgement behind them also gives `/readyz`, and tells an ingest process where not to start. It is now `peers/standing.go`, and is no shorter than it was.
- A gateway used to make the gap itself when a stream broke off in mid-segment. Over a link it cannot tell that from a broken connection, so the client now says so. My first version forgot a key that is rotated in mid-segment, which an existing test caught.
- An encoder whose first segment met an outage was dropped after 5 s. The audit's first run of P13 found that, when a bug had crashed every gateway. It is now kept, and starts with a later segment.
- A successor listed its addresses before it had the ports. One that then failed left every new channel with a dead URL.
