# A deleted channel came back with its key

**Found by** a model-run test of access, which dropped the ledger's packets for 8 s.

**How it showed.** A creation waited out the cut and succeeded. The channel was deleted. Five seconds later it existed again, and its key worked.

**Cause.** The client gave up its connection and sent the call on another, but the kernel went on resending the first. A creation was known for a repeat only while its channel existed.

**Fix.** From format 5 the ledger remembers the key hashes of a name's last 64 creations, and refuses to bring a deleted name back under one of those or under its last key.
Comparing only the last key would miss a channel whose key was rotated before it was deleted. The hash serves as the request's id, so released clients are covered too.

`RetireWorker` had the same fault: a late copy retired a worker that had joined again. It now has a `request_id`.
Ids are remembered only for a caller's last 1,024 requests, so the client also sets `SO_LINGER` to 0, and a connection that it gives up sends nothing more.

**Tests.** `TestALateCopyOfACreationDoesNotBringAChannelBack` and `TestALateCopyOfARetirementDoesNotRetireAWorkerThatJoinedAgain`.

**Cost.** A program that chooses its own stream keys must choose a new one to use a deleted name again. The ledger keeps about 150 more bytes for each channel.
