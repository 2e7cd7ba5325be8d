# What an SRT handshake proves

## The problem

Five faults had one place in common. Each had a failing test before it was mended.

| Fault | Seen as |
|---|---|
| An overheard encrypted handshake could be sent again, followed by plain packets | A broadcast began for a caller that never had the passphrase |
| A packet size of 40 | 8 GiB allocated, 4 at each end |
| A handshake that lost its packets for 2.4 s | The first segment began 2.68 s after its first packet, and every later one was as late |
| An encrypted caller with `#!::r=CHANNEL,m=publish` | Rejected as an unknown channel |
| The passphrase followed from the hash of the stream key | Any ledger disk or backup opened every channel |

## The library

gosrt ignored the timestamp of the caller's handshake, so the time spent dialling was added to the latency. It counted plain packets on an encrypted connection, and then delivered them.
I had planned to set its private start time by reflection, and to check each packet's key flag myself. Its release 0.14 does both: it takes the clock from the first data packet, and drops what it cannot decrypt.
It also follows drift. Look for a newer release before working around a library.

That release made one of our tests pass for no reason: a relay that shifted every timestamp was now absorbed as an offset. It shifts from the second packet on.

The packet size is still unchecked there. Its request does not show the size or the salt, so both are read from the text that it logs. The tests fail if that text changes.

## Replay

A listener sends no challenge that the key material depends on, so a copy of a handshake shows the passphrase as well as the first. Dropping plain packets is not enough: the recorded packets decrypt again.

| Remember | Why not |
|---|---|
| The whole salt | Only its last 8 bytes go into the key that wraps the stream's keys. The first 8 can be changed, and the handshake still opens |
| The wrapped key | A refresh in mid-stream wraps other keys under the same salt, and could be sent as a handshake |
| The last 8 bytes of the salt | Chosen: 1,024 for each channel, so that one tenant cannot push out another's |

At first each gateway kept that memory, so a recording played at another gateway, or at one that had restarted, took the channel over. I had thought that sharing it
needs a ledger write in every handshake. It needs none: a handshake harms nobody, and a broadcast begins with a `Start` that the playlist group commits anyway.
So the salt rides in that command, the group keeps the last 1,024, and the gateways' own lists are gone. The price is that a recording is refused at its first segment, not in its handshake.

| Other ways | Why not |
|---|---|
| Use the salt as the `Start`'s nonce | Only 8 are kept, and the newest is answered as a repeat |
| A challenge, by key refreshes that the listener sends, some of them wrongly wrapped | The library cannot send them, and encoders' answers are unspecified. Not tried |

An eavesdropper can still damage or end a connection. The docs say so, and point to RTMPS.

## The stored secret

SRT is symmetric, so a gateway must know the passphrase itself. A hash of it is of no use.

| Option | Outcome |
|---|---|
| Put the stream key in the stream id, sealed with its hash | Needs no ledger change. But a disk and one overheard packet give the key, and the standard stream id would stop working |
| A secret in each gateway's config | Whoever creates a channel would need it too |
| Derive it from the network's secret key, on the way out of the ledger | Chosen. Nothing is stored, and no folder or backup holds that key |

Every encrypted SRT address changes once. That cannot be avoided, since the old ones follow from stored data.
