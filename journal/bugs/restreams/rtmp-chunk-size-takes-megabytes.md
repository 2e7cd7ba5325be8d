# An RTMP service's chunk size took 10 MB for each try

**Seen.** A new fuzz test found it in 22 of its first 602 cases.

**Cause.** The library sets a chunk's buffer aside before it reads it, by sizes that the service names. Our limit of 64 KB was only on what was read. A channel may have ten restreams.

**Fix.** The publisher has its own reader, which caps the chunk size at those 64 KB, and parses only commands and pings. After the handshake, a service's bytes are read at 64 KB a second.

**Test.** `FuzzRTMPService`.

**Cost.** None.
