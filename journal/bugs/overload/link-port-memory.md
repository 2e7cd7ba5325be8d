# Strangers on a gateway's link port took 1 GiB

**Found by** a model-run test of access.

**How it showed.** 1,000 connections with keys of their own making each sent one HTTP/2 frame of 1 MiB. A gateway with `memory_mb: 256` went to 1,108 MiB, and stayed there.

**Cause.** The port counted connections, handshakes and requests, but nothing bounded the bytes of each, and the counts did not follow `memory_mb`. Go keeps a buffer for a connection's largest frame,
and TLS takes 64 KiB for a hello and 256 for certificates.

**Fix.** On the ledger's port too, a frame and a handshake may each have 16 KiB. On a gateway, a key without a role may make no HTTP request, since every handler there needs one.
Handshakes and strangers' links have a thirty-second of `memory_mb`, at the most that each can hold.

The same search found a hole that no count saw. net/http sends a short answer after its handler has returned, so a client that gives no window kept every stream and its goroutine,
250 or 1,000 on each connection, with no slot. `connlimit.Finish` now keeps the slot until the answer has left, on this port, the ledger's, `http` and `https`.

**Tests.** `TestAFrameOverTheLeastSizeEndsItsConnection`, `TestALongHandshakeIsRefused` and `TestUnreadAnswersKeepTheirSlots` failed before. `TestAPortWithinABudgetHoldsFewStrangersAndNoneOfTheirRequests` covers the share.

**Cost.** The share comes out of HTTP's, which at 4096 MB falls from 32,384 slots to 26,922. A gateway of 128 MB takes 32 handshakes at a time, so a large fleet that restarts may have to dial again.
An answer over HTTP/2 ends with one more empty frame.
