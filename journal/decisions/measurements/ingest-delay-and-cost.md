# What each way in costs, in delay and CPU

A broadcaster can act on only two of these figures, so the manual keeps those, and the rest are here.

## Delay

A stream in real time is transcoded while it arrives. The wait for a listing starts when a segment is known to have ended, and its sound has come to within 0.2 s of that:

| Way | From its last picture | Median at 720p30 |
|---|---|---|
| RTMP without audio | At once | 0.1 ms |
| RTMP | Until the next picture begins to arrive | 31 ms |
| MPEG-TS into the publisher | The same, and until the sound that ffmpeg has gathered | 60 ms |
| SRT | The same, and SRT's latency of at least 120 ms | 189 ms |
| HTTP upload | Until the end of the request | |

These are from `go test ./internal/ingest -run - -bench Trailer -benchtime 1x`.

## Cost

What ingest alone costs for a segment, on a busy AMD EPYC with Go 1.26:

| | CPU | `go test ./internal/ingest -run -` with |
|---|---|---|
| RTMP at 5 Mbit/s in real time, from the socket | 6 to 8 ms | `-bench RTMP -benchtime 1x -cpu 4` |
| A signed push of 8 KB, and of 1.5 MB, in nine chunks, at both ends | 0.55 and 2.4 ms | `-bench Push -cpu 2` |
