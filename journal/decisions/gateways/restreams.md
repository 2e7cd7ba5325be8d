# A gateway sends each restream from the playlist, under a lease

**The problem.** Streamers want one upload to reach several services. A relay of their own, ffmpeg reading our HLS, sent a transcoded rendition and exited whenever the streamer reconnected.

## Where it is sent from

These were compared on paper. Only the last was built.

| From | Behind the encoder | Against it |
|---|---|---|
| The process that holds the encoder | A frame | The connection dies with the encoder's. A backup, an upload or a slate is in another process, and a publisher would be given the network's secrets |
| A recorder, by its feed | A segment, and up to 0.5 s of polling | Recorders are optional. The feed comes from the money group's replicas, and has no source |
| **A gateway, by reading the playlist as a viewer does** | A segment | It costs gateways' links and memory |

The playlist already puts every kind of sender in one order, with failovers and slates. So the restreamer knows nothing of senders. A restreamed channel's source is one more blob of its segment, on the same two gateways. Its hash is already in the proof, so no entry grew, and no viewer can ask for it.

Sources overlap, since each begins at a keyframe. Frames that a connection has had are left out by their decoding times. That is one comparison, where `LeadIn` counts in display order.

## Which gateway

Hashing channels over the gateways would have needed each to know every channel that is on air, and the ledger takes 30 s to call one absent. Instead, any gateway that lists a segment asks the group's leader for the lease, and the holder renews it four times a second. Usually that is the gateway with the bytes. The holder keeps it when the channel moves, because a service sees every move of a restream as a reconnect.

Leases are not logged. Each carries the position being sent and the state, so the next holder goes on from there and repeats no event. A new leader learns them from the holders, and gives none to a newcomer for 4 s. A holder without a fresh lease begins no segment and no connection, so one that wakes from a pause cannot push its successor off the service.

A lease lasts 2.5 s. The leader could end it at once when the holder's links close. That would gain about a second, since the successor still waits for its first listing, and was not built.

## Catching up

After a move, the stream is behind by the outage and the repeated segment. **I first had it catch up wholly, at twice real time, and MediaMTX's recordings lost frames.** Its recorder starts afresh when a stream is 5 s ahead of its clock, and by RTMP it holds the first 2 s back itself. Catching up more slowly would only put that off.

| After the holder is killed (three runs), frozen or stopped | Recordings by RTMP that lack frames | By SRT | Lag afterwards |
|---|---|---|---|
| Catch up wholly | 2 of 5, by 93 and 69 frames | 0 of 5 | 0.5 s |
| **By at most 2 s** | 0 of 5 | 0 of 5 | Up to about 3 s, by calculation, for the rest of that connection |

Other services were not tried, but any has a buffer of some size. A stream that is 6 s behind does catch up, since its segments would otherwise be gone. By SRT, MediaMTX never records a stream's very last picture, which is not counted here.

## The RTMP handshake is our own

I first used gortmplib's client. A tester found that it never reached `ffmpeg -listen 1`, in about 40 tries. The client gives up at any message that it cannot parse, and ffmpeg's `onFCPublish` has no transaction id. Ours passes over such messages. The library still writes the media, so a service must give it stream 1. After the handshake, a service's pings go unanswered.

## Secrets and the guard

The ledger's service encrypts a URL before it is proposed, under a key from the network's secret, as it derives SRT's passphrases. The nonce follows from the URL, so a retry is the same command, and the same URL twice is one restream. A service's own error text is never passed on, since MediaMTX, for one, repeats the path in it. **The API logged every request's body,** on the grounds that no call took a secret. This one now hides its own.

The guard resolves a name once, and dials only addresses that it has judged. After RTMP's handshake, of which 64 KiB may be read, a service's bytes are thrown away unparsed: the library would keep 10 MB for each chunk stream.

## Measured

With `tombola dev` and MediaMTX 1.17.1, on a machine with a load of about 50 on 32 cores. The source was 720p30 at 6 Mbit/s.

| | |
|---|---|
| From the command until the first video, five runs | 0.4 to 2.1 s |
| From a removal's return until the last byte | At most 0.15 s |
| From a viewer's seeing a segment listed until its first frame is sent, of 19, beside a restream that was too slow | At most 6 ms. The rest follow in real time |
| Gateways' share of a core for each of ten restreams, two runs: RTMP; RTMPS; encrypted SRT | 0.26 and 0.32%; 0.37 and 0.41%; **1.13 and 1.22%** |
| The same for a channel's only restream, by RTMP, with the copy of its source | 0.7% |
| From the holder's death until another has the lease | 2.4 to 2.7 s |

SRT misses the target of 1%. Its library makes a system call for each of 570 packets a second, which is the likely cause; it was not profiled. HEVC, sound alone, video alone and a slate also reached MediaMTX by both protocols.
