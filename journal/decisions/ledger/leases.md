# Leases: one commit after a segment's last byte

## The problem

A segment cost its playlist group two commits in a row, both after its last byte: an Open before any job, and a Decide. The Open named
the signed source, which does not exist until the segment has ended. Once jobs start at the first frame, something else must keep two
gateways from buying the same segment, and make a gap if the gateway dies.

## What is sent at the first frame

| Option | Judgement |
|---|---|
| Nothing; only a Decide | Half the commands. But a dead gateway leaves no gap until a later position opens, and nothing records who worked on a segment. Not built. |
| An Open that binds the header | A header that is refused or cut short would hold its position against the next one, and a whole resend has no signed header to match. Not built. |
| A lease in the leader's memory only | No commit, but an election forgets it, and with it the gap and the takeover. Not built. |
| **A committed lease that binds no source** | Chosen. It has an expiry of its own, which the source's true deadline replaces. |

The header's digest is kept only to tell a resend, which cannot put the expiry back, from another segment in the same place, which starts afresh.

## When an Open still follows

A Decide carries the true age, so no listing is late with or without an Open. The Open matters only when no Decide comes soon: it moves the gap
to 6 s after the true end, lets a fenced broadcast finish, and makes a resend wait where it would take over.

6,000 channels, 10 gateways, 5 nodes, 4 groups; two runs each of 15 s, on a 32-core machine that was busy with other work.

| | Commands a second | Cores a node | Wait that the ledger adds, p50 | p99 |
|---|---|---|---|---|
| Before: Open, Decide | 6,000 | 0.46, 0.45 | 9.4, 9.3 ms | 17, 19 ms |
| **Lease, Decide** | 6,000 | 0.46, 0.47 | 5.3, 5.1 ms | 14, 10 ms |
| Lease, Open, Decide for every segment | 9,000 | 0.49, 0.46 | 5.8, 6.3 ms | 15, 19 ms |

I expected the third command to cost half as much again. It is lost in the noise at this size, where a node's cost is mostly its batches. It has not been measured at 60,000 channels.

The Open is sent 300 ms after the end. I expect real video often to pass a limit of 100 ms, but did not try one. Much more
would pass the 800 ms after which a publisher resends. It goes at once if the segment ended over 100 ms early; with no allowance, jitter would open half of all segments.
The price is a gap up to 100 ms late, if the gateway dies in those 300 ms. Of 19 segments of 720p30 over RTMP, none needed an Open.
That gateway was then killed in mid-segment, and another showed the gap 7.94 s after the last listing.

## A takeover, and the outputs that were not sampled

A gateway that took a position over checked every job. But the first could still list its unsampled outputs, while the second's check rejected the same bytes.
An end-to-end test pauses the first gateway and wakes it during the second's work. Without the rule below, the first one's listing stands.

| Option | Judgement |
|---|---|
| Only the latest holder may list | It throws away checked work, and lets the first take the position back and list what it had. |
| Refuse unchecked listings after any second Open | A resend that only waits would void the first gateway's finished work, and then wait 2 s behind it. |
| **Refuse them once a second gateway was told to go ahead** | Chosen. The leader knows who is alive, so it marks the commands that only wait, before it proposes them. The group records the rest. |

A gap from a gateway that was taken over is refused too, so that its failure does not cost the other's work. A refused gateway waits for the other's
decision, and gets the position back if the other fails.

A gateway's own lease does not make its Open a resend. No check can reject anything before the source is signed, and from then on the gateway keeps the segment until it is decided.

In `random-faults`, seeds 1 to 3, 23, 5 and 30 of about 1,090 segments were incomplete before the rule, and 38, 6 and 40 with it, with 1 gap against 3. That looked like
its cost. Seeds 1 and 3 again, with each refusal logged, had 24 and 29 incomplete, three refused listings in all, and no gap. So the rule fires too seldom to explain the difference.
These runs sent whole segments.

## A broadcast that is fenced

An encoder usually reconnects because its gateway died, and that gateway holds a lease. Left alone, it would hide the new broadcast's first segments for up to 6 s.
A gap at once would lose a last segment that had ended and was about to be listed. So a fenced lease has 1 s: more than the 300 ms before an Open, and less than a first segment.

My first version let an expired lease settle every position before it, as a deadline does. A transcript showed the fault: the fence on the segment that was arriving
made a gap of the one before, which was open and had 5 s left. The property test missed it, since it only looks for gaps that come late.
An expired lease now settles only itself, and earlier positions of which nothing came.

## Old logs

One replica may replay an old log while another restores an old snapshot, and they must agree on who holds each position. A snapshot knows only the first opener.
So an old Open is read as one that takes nothing over, and an old Decide as checked. A log and a snapshot that the released build wrote test this.
