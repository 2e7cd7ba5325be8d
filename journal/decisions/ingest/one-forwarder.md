# One forwarder carries all uploads

## The problem

Within a cell, `upload.Server.forward` kept each file's bytes and its age. Between cells, the proxy for viewers passed the request on as it was.
So a file [lost its age](../../bugs/uploads/passed-upload-loses-its-age.md), and was lost itself if the other cell's gateway died while it had it. An outside check found both.

| Option | Why not |
|---|---|
| Teach the proxy to date and to keep a body | A second copy of the hardest part of `upload` |
| Redirect the uploader | ffmpeg follows no redirect of a PUT |
| **The first gateway always serves the upload, and the cells only say where to send it** | Built |

The proxy's path for uploads and its rules for stopping are deleted. A file that no gateway of the other cell takes leaves by [the one exit](../recording/one-exit.md).

**Cost.** The first gateway holds the file against its own memory and limits, as it does for its own cell's channels.

**Tests.** `internal/gateway/othercells/uploads_test.go`, and a planted fault in [the simulation](../recording/simulating-lost-video.md).
