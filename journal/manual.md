# What the manual leaves out

The eight pages for platforms, staff and viewers had 11,500 words. A fact stayed if a reader acts on it, can set it, or can see it from outside. The tables of commands repeated `--help`, so they became lists by the key that each needs.
Sample replies are abridged, since the OpenAPI document has every field.

These figures sized nothing that a reader buys or sets, so they moved here. They were measured earlier, on an AMD EPYC, and were not repeated.

| A gateway's CPU for one request over loopback, in µs | HTTP/1.1 | With TLS | HTTP/2 | With TLS |
|---|---|---|---|---|
| A playlist | 35 | 32 | 47 | 42 |
| A playlist, on a new connection | 74 | 366 | | |
| A segment of about 740 KiB | 283 | 821 | 1,190 | 1,351 |

- The console took 0.008 cores and 47 MiB with 6,000 live channels, by 20 s of `/proc`. It reads the network every 4 s, however many browsers are open.
- While 4 origins opened 2,400 connections a second, 800 workers that dialled at once were all linked within 0.5 s, against 0.3 s with no flood: `go test ./internal/transport -run - -bench FleetRestart -benchtime 3x`, on 3 cores.
- The player's glass-to-glass median was 3.9 to 4.7 s in its first 20 s. It did not stall, though a worker froze for 8 s and its gateway for 12 s.
