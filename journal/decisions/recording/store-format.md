# A recording is a run of packs that are written once

## The problem

Recordings are kept for ever, in a folder or any S3 service. An object for each rendition of each segment would be 12,000 writes a second for Kestrel, so a channel may write once in 10 s, and that includes its index. A recording of 12 hours then has 4,320 objects, and must open in a second. Two recorders can both think that they own a channel, and a restore of the ledger uses positions again.

## The decision

- A channel's recordings are numbered, and so are a recording's packs. A pack is created only if its name is free. So the store itself orders writers, and ownership only saves work.
- A pack holds its segments, the index page that they changed, and a head that names every page. The newest pack is the whole state. Names are inverted, so one listing finds it.
- A page has 256 entries. Every position has an entry, lost ones too, so an entry's number does not depend on who writes it. That lets a recorder serve entries that it has not stored yet.
- The recorder signs a manifest of the pages' hashes in every pack, with its own certified key.
- A deletion is one more pack. It keeps the channel's place, so a recorder with an old disk stores nothing again.
- A place is a restore epoch and a position. Neither is in any name.

## Options

Only the chosen one was built. The figures are arithmetic.

| Option | Why not |
|---|---|
| An index object beside each pack | Twice the writes, and the two can disagree after a crash |
| Each pack indexes only itself | 4,320 reads to open 12 hours. Repeating the open page costs about 50 kB in a pack of 7.5 MB, and leaves 85 |
| A lease with a fencing number in Raft | The store cannot check the number, so a paused writer still lands its pack. It also stops recording when the ledger does |
| Packs with unique names, merged by readers | It needs no conditional write. But two writers would not agree where a recording begins and ends, and no manifest could be final |

The price is that a service must honour `If-None-Match`. A recorder tests that when it starts.

## What did not go through `gocloud.dev/blob`

For S3, reads, listings and deletions do. Creating does not, and [a folder no longer uses it at all](checked-store.md). `fileblob` syncs nothing, and checks `IfNotExist` under a lock of one process, so a folder uses a hard link. `s3blob` goes through the transfer manager, which splits a large pack into several billed requests, so S3 uses one `PutObject`.

## Wrong guesses

- Turning the SDK's retries off, since the recorder has its own. MinIO closes a connection after a 412, and the next request on it failed.
- Dating a recording only by its entries. Those follow the publisher's clock, and retention deleted the new recording of one that was three days behind. A head now has the ledger's date too.
- Sending a gap's event from the writer's memory. A write can take effect and still fail. The head now counts the gaps that were announced, and any writer sends the rest.
