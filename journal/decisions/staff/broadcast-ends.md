# Who says that a broadcast has ended

## The problem

`broadcast.ended` was sent by the gateway to which an encoder said goodbye. A crashed encoder, a rotated key, a takeover or a dead gateway sent nothing, and the channel looked live for a minute.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| The gateway sends it whenever a connection ends | It cannot when it is the one that died. A publisher or an uploader has no lasting connection |
| Each gateway watches the playlists of its broadcasts | The same, and the event is lost with its queue |
| Ledger nodes call the webhook | Their disks are secret, and they make no calls outside. Existing configs name the webhook at gateways |
| **The playlist group keeps a notice, and any gateway delivers it** | Each gateway asks each group twice a second |

The group sees every end, and outlives gateways. It gives the waiting notices to one gateway for 5 s, and drops them when that gateway says that the service took them.
Only broadcasts that began at a gateway with an event webhook get notices. So a network without one pays nothing, and a replica that replays an old log agrees with one that restores its snapshot.

## How soon

The minute after which a silent playlist closes could simply have been shortened. But players stop at `EXT-X-ENDLIST`, so every slow reconnection would lose its viewers.
So the two are apart: a broadcast is off air after 12 s without a segment, and its playlist closes after 60 s. Less than 12 s would flap on uploads of 10 s each.
A broadcast that comes back in between sends `broadcast.resumed`, or a platform would show it as ended for good.

On `tombola dev`, with a receiver that checked each signature:

| End | Until the event |
|---|---|
| Suspended | 0.25 s |
| Ended by the API | 0.37 s |
| ffmpeg killed with SIGKILL | 12.4 s |

A gateway knows at once that an RTMP connection has closed, and could tell the group. That would save 12 s in this one case, and is not built.
