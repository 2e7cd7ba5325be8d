# Recorders make a recording's files, and gateways pass them on

A recording must play up to the live edge, open in under 1 s after 12 hours, outlast any one recorder, and never slow a listing.

| Option | Why not |
|---|---|
| Gateways read the store | Every gateway needs its key. A pack comes every 10 s, and HLS wants a playlist to grow every 3 s. Long playlists would take CPU from listings. Not built |
| Gateways join the live window to what is stored | An outage of the store of over 30 s leaves a hole between them. Not built |
| **The channel's recorder makes each file** | Taken. It has the unstored segments, and any other recorder can stand in for the rest |

A gateway decides who may have a file, takes a viewer's turn before it fetches, and counts the bytes against its budget.
It holds a whole file, so a recorder that dies in mid-answer costs the viewer nothing. The next recorder is asked after a failure, or after 400 ms.
It first remembered how long each live recording was, so that a playlist did not shrink. [A lease](one-recorder-shows-the-end.md) has replaced that.

A gateway serves no recording while its copy of the ledger is over 5 s old. That makes recordings stop with the ledger's quorum. The alternative lets a gateway that is cut off go on serving what was taken down.

## Numbers

Five ffmpeg encoders ran on `tombola dev`, each with a viewer that polled every 0.3 s. Each row is one run, and has the worst case.

| | From listed to in the recording's playlist | Longest request | Errors |
|---|---|---|---|
| Calm | 0.6 s | Under 0.1 s | 0 |
| A recorder is killed | 2.6 s | 3.5 s | 0 |
| A recorder is paused | 1.9 s | 2.9 s | 0 |
| MinIO is paused | 1.6 s | 1.0 s | 0 |
| The store is down, and the recorder restarts too | Until the store returns | 6 s | 503, since the head was only in the store. [Now mended](repair-from-peers.md) |

With curl at a real gateway, a generated recording of 12 hours took 0.13 s on MinIO and 0.11 s in a folder for its index, one playlist and a first segment. A seek took 5 ms. Its segments were a few bytes each, so add a real one's transfer.

`BenchmarkLongRecording` has cold caches, on four cores:

| Hours | Open | With 30 ms for each request to the store | Seek, with those 30 ms | Memory kept |
|---|---|---|---|---|
| 1 | 16 ms | 199 ms | 31 ms | 1.4 MB |
| 12 | 49 ms | 292 ms | 63 ms | 2.6 MB |
| 48 | 225 ms | 639 ms | 63 ms | 5.9 MB |

What grew was the playlist's text, which is kept so that a reload reads no pages. Each page's text is now kept compressed, and the pieces join into one gzip file. This is one run of five each, on two cores of a busy machine, with no delay at the store:

| Hours | Memory kept, before and after | A reload, with the client's decompression |
|---|---|---|
| 1 | 1.43 and 1.38 MB | 2.0 and 0.7 ms |
| 12 | 2.67 and 1.82 MB | 15 and 7 ms |
| 24, the longest that a recorder makes | 3.81 and 2.12 MB | 27 and 18 ms |
| 48 | 5.91 and 2.51 MB | 68 and 34 ms |

That still grew by 9 bytes for each segment, within a cache of about 10 MB, which held only 48 playlists of 12 hours. Keeping nothing would be flat, but each reload would then read every page again, as opening does. That took 130 to 180 ms for 12 hours.
So the pieces are now files in the recorder's folder. Each has a hash, and one that is lost or torn is made again. An index of them would grow in memory too, so the folder is simply emptied after 65,536 files, and at each start.
These are one run before and three after, on a machine with a load of over 100, with the folder in memory. A real disk was not timed.

| Hours | Memory kept before, MB | After | A reload before, ms | After |
|---|---|---|---|---|
| 1 | 1.48 | 1.47; 1.46; 1.46 | 0.8 | 2.5; 0.9; 1.2 |
| 12 | 1.93 | 1.75; 1.75; 1.75 | 4.8 | 6.5; 6.9; 6.9 |
| 24 | 2.22 | 1.80; 1.83; 1.83 | 22 | 12; 11; 13 |
| 48 | 2.51, from the table above | 1.81; 1.80; 1.80 | 34, likewise | 49; 44; 45 |

Nearly all that is left is nine decoded pages: the eight on which `index.m3u8` is measured, and the one sought. A recording of an hour has only seven. The head still has a hash and a location for each page of 256 segments, which is too little to show here.
An answer is built whole, so while it is sent it takes memory in proportion to the playlist. Our own player reads no playlist.

A segment's name has 4 bytes of its hash, and that playlist is 179 KB in gzip. Names without a hash would be smaller, but a restore can give an unstored number to other bytes.
A stock player at the live edge of a long recording still fetches the whole playlist at each reload. Delta playlists would mend that, but they are asked for by a query, which caches drop.

## Totals and retention

A running total for each account needs a mutable object, and repair after every crash. So a total is counted from the heads when it is asked for, and a slow count is reused for 20 times as long as it took. It has not been timed on a large account.

Retention first counted from a recording's last date. That is the publisher's clock, and one that was three days behind lost its recording as soon as it was ready. Both dates are now the ledger's.
Only a channel that the ledger knows to be deleted loses its recordings. One that it has never heard of may have been lost in a restore, so its files stay.
