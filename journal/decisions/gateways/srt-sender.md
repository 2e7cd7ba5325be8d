# Restreams have an SRT sender of their own

**Problem.** A tenant names the receiver, and gosrt read that receiver's packets on goroutines of its own. An outside test's mock receivers ended one gateway after another, made one hold 3 GB by a packet size of 0, and filled another with data. Two more bugs came from what the library hid: the agreed latency, and how much it sent again.

| Option | Why not, or what it gives |
|---|---|
| Check each packet before gosrt sees it | Its dialer opens its own socket, so that takes a relay on loopback: two more system calls for each packet, where SRT already missed its target for CPU. The filter would have to know all that can hurt the library, and would cure neither of the other two bugs. Not built |
| Send from a child process | A process for each restream, and a pipe for its video. The 4 GiB would still be taken from the machine. Not built |
| **Our own sender** | About 400 lines. A sender needs little of SRT: the handshake, acknowledgements, loss reports, keepalives and keys. gosrt still encodes the handshake and does the cryptography, on our goroutine and inside `crash.Contain` |

Nothing that a receiver sends is kept. It can only shorten the list of unacknowledged packets, or have one of them sent again.

| Bound | Value |
|---|---|
| Unacknowledged packets | 256, and up to 16,384 that the budget has room for. None is older than the latency and a second |
| Packets sent again | One for each two new ones, after a burst of 1,024, and 256 for one report |
| Packets read | 2,000 a second |
| Work for a loss report | Each unacknowledged packet once |
| The wait at the end | The agreed latency, up to 12 s |

**Wrong guesses.** The first plan was to refuse handshakes of version 4, as the report advised. But receivers before SRT 1.3 had worked, and they take six lines. The first try at those announced SRT 1.4.1, at which gosrt's listener hangs up: that handshake must name a version before 1.3.

It also counted every packet that a loss report named as lost. An outside test then had it hang up on a path that only reordered, and on an outage of 4 s that a latency of 8 s covers: [the bug](../../bugs/restreams/srt-hangs-up-on-reordering.md).

**Checked against** gosrt's listener (plain, encrypted through a change of key, and version 4, each with a tenth of its packets lost), MediaMTX, and libsrt in ffmpeg.

**Left out.** It sends no drop requests, since receivers skip what is late by themselves. A lost last packet is not sent again, since no later one shows the loss.
