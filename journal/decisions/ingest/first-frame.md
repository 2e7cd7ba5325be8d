# When a broadcast begins

Replaced in part by [takeovers-and-backlogs](takeovers-and-backlogs.md).

## The problem

Starting a broadcast fences the channel's last one, and RTMP and SRT started it at the handshake. A player that is given the
SRT address holds the key, so opening that address in ffprobe took the channel off the air.

## Options

| Option | Outcome |
|---|---|
| Refuse `m=request` | Done, but not enough. The address that we print has a plain stream id, and a player's handshake with it is an encoder's |
| Refuse an id that names no mode, as SRT's syntax implies | Breaks the documented forms, which encoders use |
| Accept every key holder, and start at the first frame | SRT can give a cause only in its handshake, so "no workers", "overloaded" and the auth webhook's refusal would become a silent hang-up |
| Make the checks at the handshake, and start at the first frame | **Chosen.** `Admit` is the first half of what `Start` was. The webhook is still asked once |

The first byte would not do in place of the first frame: bytes that are not MPEG-TS would still fence. RTMP already refused `play`,
but a client that says `publish` and sends nothing is the same case, and takes the same path. An upload was always parsed before it started anything.

Up to 20 s can pass between the two halves. The key, the way of signing and draining are checked again; load is not.
