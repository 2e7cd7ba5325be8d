# A standby's own process decides, from reports that the ledger does not log

**The problem.** The newest encoder always won. Two that redialled with one key took the channel from each other six times in 36 s. A second encoder could not wait for the first to fail,
so every failure of an encoder, its uplink or the process that held it was an outage. The target is at most 5 s between two segments, wherever the two are connected.

## Who knows that the one on air has failed

| Option | Verdict |
|---|---|
| The standby watches the playlist | Not built. An empty account, a full network and a move between gateways all stop listings. It also needs 2.4 s to tell a pause from an ordinary segment |
| A lease in the log, renewed by the one on air | Not built. Renewals twice a second are 12,000 commands a second at 6,000 channels, more than their segments make. The thresholds would become a stored format |
| The standby's process calls the other's | Not built. Ingest processes and publishers have no port for it, and one that has handed over has none at all |
| **Each process reports all its encoders to the groups' leaders, who keep that in memory** | Chosen. One call for each process every 250 ms. The standby gets the other's last report as its answer, and decides. The log gets one Start, which names the broadcast that it replaces, so of several standbys one wins |

`BenchmarkRoster` is the leaders' work for one round at 6,000 channels, with decoding and encoding. Three runs on a busy EPYC:

| Standbys | ms a round | Of one core, for the whole ledger | Log entries |
|---|---|---|---|
| 0 | 2.2 to 2.3 | 0.9% | 0 |
| 600 | 2.9 to 3.5 | 1.3% | 0 |
| 6,000 | 8.2 to 9.3 | 3.5% | 0 |

Reporting only channels that have a standby would save the first row. It was not worth a second mode, but for publishers: there is one for each channel, so on air they report every 2 s, and are lost after 5.

## Two timeouts

A silent encoder gets 3 s, since its process ends the open segment after 2.5. A process that dies takes up to 2 s of video with it, so 3 s more would miss the target before any transcoding. It gets 1.5 s, which is six reports.
That is safe only because of three things. A report leaves a silent gateway after 150 ms, where other calls wait 800. Missing reports count only while the standby's own are answered.
And after its own outage the standby waits 4 s, since the other may be the last to find the leader. Silence is counted in the process's own ticks, and only while it waits for input.

## A standby cuts, and keeps two segments

Going on air at the next keyframe would add up to a whole keyframe interval and a segment to those 3 s, and each switch would leave players 3 to 5 s less in hand.
Keeping raw frames needs a second parser of keyframes and parameter sets. So a standby is an ordinary broadcast that submits nothing. It starts with the segments that cover what the channel missed.
With encoders in step, viewers see up to 2 s twice and miss nothing. The Start frees the position that the dead process had leased, or its gap would hold the playlist for 1 s more.

`go test ./e2e -run TestFailoverTimes -failover-rounds 3 -timeout 20m` has ffmpeg at two ingest processes, with a small picture. The load average was 20 to 160 on 32 cores. Each cell is the longest wait between two playable segments, in s, over 12 channels. None had a gap.

| The one on air | RTMP | SRT |
|---|---|---|
| Finishes | 2.0 | 2.0 to 3.0 |
| Is killed | 2.0 | 2.7 to 4.3 |
| Is frozen | 2.8 to 4.4 | 3.2 to 4.4 |
| Has its ingest process frozen | 2.0 to 3.8 | 2.1 to 3.7 |
| Has it killed | 2.0 to 3.9 | 2.1 to 3.8 |

## What went wrong

- The simulation found a primary that took the channel back the moment its process found the ledger again. Its encoder had been steady all along. The process's answers must now have been steady too.
- The first measurement gave 2.0 to 2.2 s for a killed process, which is too good for a timeout of 1.5 s. The test had left that process frozen, so the backups were on air already. It now checks who is on air first.
- An encoder that is asked to reconnect would have lost the channel to its backup, since a newcomer with a rival waits for a whole segment. Its last report says that it is moving, which gives it 3 s.
- When a gateway died with the encoder's process, a segment that it was transcoding held the playlist until its deadline: 8.0 s between two segments. The leader now adds to the Start that this gateway is gone, which makes the gap at once: 3.9 to 4.6 s in six cases, and 5.25 s in a seventh. The workers were paused for 0.6 s of each, to make it happen.
- A displaced encoder used to be stopped, which ended its open segment. As a silent standby it left that open until its position had become a gap, in one run of three. It now ends it when it is displaced.
- An encoder that finishes used to close the playlist, and stock players stop there. It now waits up to 4 s for a standby, and closes the playlist only if none came.

## Left out

Uploads and a publisher's standard input are never standbys: a file that is read at full speed would be thrown away. A backup takes over from them after 12 s and 5 s without a segment.
