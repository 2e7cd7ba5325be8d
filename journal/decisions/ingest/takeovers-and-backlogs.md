# Stalls, backlogs and rival encoders

**A stall.** An RTMP encoder that stopped for 9 s in mid-segment lost that segment: it had a position, and its time ran out. The broadcast now ends the segment after 2.5 s without input, and the rest goes in the next.
2 s was tried first. It cut every segment of a relay that sends 2 s at a time, since MPEG-TS shows a frame's end only with the next. The timer also fired when the process itself had been paused, with frames waiting in its socket.
Its last 100 ms are now timed anew, which needs no judgement of how late a timer was.

**Dates.** Segments were signed with their arrival, and never earlier than the last. So a backlog put a playlist's dates 8 s ahead, and a clock that was an hour ahead for 3 s stayed so for the rest of the broadcast.

| Option | Verdict |
|---|---|
| Run on by durations alone | An encoder that pauses with no backlog is dated in the past for good, and `verify --live` fails |
| Trust arrival once a segment takes about its own length | A backlog that drains at 1.1 times real time passes that test while still 8 s late |
| The least delay of the last 10 s | The stall itself empties the window |
| **Run on while the delay shrinks, and take the arrival after four segments in which it does not** | Chosen |

**An uploader that was "ahead" for good.** Each segment moved the time at which the next was due, and nothing moved it back, so one burst after a retry left a lead of 6 s. In trouble a segment then waited out that lead before its own 6 s began.
A sender that leaves the gateway idle for three quarters of an upload's length is not ahead, and now loses its lead. It must be judged by when uploads arrive: judged by when they are cut, a held upload never looks like real time.

**Rivals.** A broadcast began at its first frame, so an encoder that was refused a moment later had already ended the good one. It now begins with its first chunk.
That is not enough for two encoders that each reconnect after 1 s: each is cut off before its first segment ends. So while another is on air, the newcomer's first segment must be whole, and covers the time of the one that it cuts off.
Always waiting for a whole segment would be simpler, but would add a whole transcode (about 0.4 s) to every start and slow failover.

Two HTTP senders cannot be told from a restart by one upload. Refusing the newcomer at once would cost a restarted encoder its first file, so its upload waits until the other's next is due.
Names cannot decide alone, since some encoders put the time in each: the next number in order counts as the same sender.
The same names are told apart by their numbering: an upload that would start it afresh waits in the same way. Two senders whose names and numbers both agree cannot be told apart by those.
The sender's address would do it, but behind a pool of proxies a retry comes from another address, and would be refused as a rival.

A first chunk is also held against the channel's caps before the takeover, and an upload is cut once on trial. Both had ended the good broadcast, and were refused a moment later.

**Waiting for a whole segment made a gap.** An encoder whose network fails comes back while its old connection is silent and has a segment open. The newcomer now started 2 s later, when that segment was past its end and its position could no longer be handed on.
The fenced broadcast then abandoned it. So a connection that has been silent for 400 ms is no rival, and a fenced broadcast ends the segment that it has open, which the playlist takes for one more second.

## Two uploaders with the same names

A sender was known by its files' names and numbers, so two copies of one ffmpeg command were listed in turn, by whichever file came first. Nothing in HTTP names a sender, but each file follows on from its sender's last
in up to four ways: number, address, timestamps and MPEG-TS continuity counters. Once a second file of a number has come, a file is taken only if one of those speaks for the sender on air and none for the other.

- No single way is enough. Two runs of one command share address and timestamps, a load balancer hides or changes addresses, and `stream_segment` counts from 0 in each file. A way that the sender's own files have broken is ignored.
- If nothing tells them apart, both are refused by name until one stops. Choosing by arrival time would keep the channel on air and sometimes list the wrong bytes.
- A restart looks like such a twin until its next file fails to come twice, so it waits one file longer. The new test of that found that files which had waited together were taken in any order.
