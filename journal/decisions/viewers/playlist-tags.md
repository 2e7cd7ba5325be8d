# What playlists declare, and the time

Replaced in part by [what stock players need](stock-players.md).

## The problem

Every attribute was measured on the last 26 s. On a still picture a higher rung could take fewer bits than a lower one, and a player that joined then had its rungs in the wrong order for good.
x264 picks its level from the source's size and rate, so `CODECS` changed with them. Nothing said when a segment was captured, or that it had captions.

## Steady declarations

A rung is declared from its profile, and measurement can only raise that. A purely nominal figure would be false for 320 kbit/s audio, and for the source, which has no profile.
Pinning the level in the encoder was the other way to a steady `CODECS`. But a level that fits 16:9 at 60 is too low for a wider or faster source, and a declared level may be above the real one.

## Dates

The signed time is when a segment's first frame arrived. As a date it has three faults: it jitters, a backlog bunches it, and after a failover it comes from another clock.

| Option | Why not |
|---|---|
| Write the signed time as it is | After a stall of 4 s, three segments share one moment. HLS forbids that, and players seek by date |
| Have each gateway smooth what it reads | Its window slides, so a segment's date would change between reloads, and differ between gateways |
| The first segment's time, plus durations | An encoder that starts with a burst is wrong by that for ever, and drift adds 180 ms an hour at 50 ppm |
| **The playlist group runs dates on, and slews them by 20 ms a segment** | Taken |

The group does it when it shows an entry, which is the first moment at which all earlier entries are known. It needs no state but the last entry. No deadline reads a date, so a wrong clock costs nothing.

| Cost | Before | After |
|---|---|---|
| An entry of four renditions | 355 bytes | 376 |
| The group's work for a segment (`BenchmarkSegment`, two runs on a busy machine) | 3.8 and 3.9 µs | 4.0 and 5.0 |
| Rendering and serving a playlist of six | 1.7 µs | 2.7 |

Per-rendition frame rates take 8 of the 21 new bytes. Deriving them from one rate and the ladder would be wrong for substitutes and for the builtin engine.

## Live or a replay

A replay and a wrong clock look the same to a viewer. Refusing old segments would let one publisher's clock take its channel off the air, so the player and `verify` only say what they see.
A monitor that trusts its clock asks for `--live`. The limit of 30 s covers a segment, its 6 s, a player's buffer and a few seconds of skew. `verify` judges each rendition, since a cache could replay just one.

## What went wrong

The player's "Sound only" never appeared. hls.js drops audio-only variants, and reports its own list before other listeners have seen the playlist's. Only the test in a browser showed it.
