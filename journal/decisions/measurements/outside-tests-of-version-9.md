# Outside tests on the way to version 9

Five models that had written none of the code tested real processes: three for an hour each, at large, and two for half an hour, on the changes of that day. They found 28 bugs. Eight of those came from that day's fixes.

| Part | Bugs | From new fixes | Still open |
|---|---|---|---|
| Ledger, gateways, workers and money | 7 | 0 | None |
| Encoders, players, the API and restreams | 8 | 2 | Shaka with its polyfills fails on low-latency playlists. Its transmuxer wants parameter sets in each part, and our test's page leaves the polyfills out |
| Backup, restore, upgrade and recorders | 6 | 0 | Clips with references, in part: 20 at once now pass, but the slowest takes 14 s |
| The changes to kept sources | 4 | 4 | A file that was retried across cells can be both listed and kept |
| The changes to orders and hand-overs | 3 | 2 | One `end` also ends the next broadcast, at a gateway that had lost the money group. A plain end closes no channel there, so it admits by its old count, and stops every sender when it catches up |

Each other bug has its own entry. [The patch](outside-tests-of-version-9.patch) has the scripts. Each exits 1 if its bug shows, and `--control` leaves the trigger out. Those of `core` and `orders`, and two of `clients`, use unchanged rigs of earlier outside tests, which are not in it.

## What held

- Nine runs of the outside checker, with 14,057 positions, had no break that was traced to a new bug. [Its three new scenarios](outside-checker-with-bad-disks.patch) fill disks, make them read-only, and move channels that take uploads. Its cores were often over 90% busy.
- Three runs of random orders under kills, pauses and cuts confirmed 164 ends and 77 suspensions, and all held. One upgraded two cells from `1dcd928f`, went back, and finalized.
- 102 moves lost no video, usage or order of events.
- About 1,420 posts were each listed once with low latency, through 15 faults.

## Leads that nobody has followed

- A dispute or a verdict that meets a full disk may not be written once there is room. A gateway that starts on a full folder may ignore its earlier disputes.
- Turning recording off and on 18 times discarded 13 waiting sources, probably since 16 orders are dated.
- A late recording that is still open seems to be missing from `recording list`. A recording of sources alone lists a `playlist_url` that gives 404.
- `status` said healthy with both recorders' disks full. A recorder exits at its start on a read-only disk.
- A pause of the ledger for 4 s made 2 of 32 restreams connect again and repeat 4 s. An SRT receiver with `tlpktdrop=0` lost 6 s to an outage of 1.5 s.
- hls.js stalled for 7 s when low latency was turned off.
- Not tried: restores with orders that a cell still holds, over 16 ends in one outage, withdrawals and clips in late recordings, and thousands of recordings.
