# Recorders assume nothing about a store's listings

## The problem

Two scripts on real networks showed it.

- With one empty "folder" object named `v1/recordings/`, each recorder listed that prefix without end. No recording was erased after that, and nothing was logged.
- On a service that lists in no order, as AWS's directory buckets do, only the first seconds of a broadcast were stored. The first name in a listing was taken for the newest.

Both came from one assumption: that a listing has exactly Tombola's keys, each once, in order. Reading the code for others of the kind gave these:

| In the store | What happened |
|---|---|
| A folder named `20270101` or `ff` beside the recordings | It parsed as a hexadecimal number, and became the newest recording |
| A page that repeats, or a token that is ignored | A listing without end |
| A listing that is cut short after the newest pack | The pack before it counted as lost, and the recording was rewritten as gaps |
| A folder inside a recording's, such as a NAS's `@eaDir` | Its deletion failed for ever |
| A folder with the name of the next pack | Every write of that pack failed |
| An account's folder that is a link to another disk | Its recordings never expired |

## The decision

`listing.go` is the only reader of pages. It yields each name once, drops what is not directly under the prefix, and fails on a loop. A name counts only if Tombola would have written exactly that name.
A hole between packs is believed only once the missing pack has also been asked for by name. An erasure lists again until nothing is left.

For the order, the options were these. Only the last was built.

| Option | Why not |
|---|---|
| Refuse an unsorted store at the start | The check runs only at a location's first use, and needs some 20 objects of its own. A store that can work would be shut out |
| Always read the whole listing | A recording of a day has 8,640 packs, so each write would take up to 10 requests to list, on every store |
| Find the newest pack by asking for names | It cannot see past a hole, and a tombstone always follows one |
| **Read it whole until the store has shown that it sorts** | Taken. The proof is one listing of over 16 numbers, on two pages or more, that is in order. One that is not ends the trust until the next start |

A store that sorts takes one listing for each pack, as before (`TestAStoreThatSortsIsAskedForOnePageForEachPack`). A random order passes the proof once in 17! tries.

At a location's first use, a recorder lists `v1/` one key at a time, and refuses a store that cannot reach the end or leaves a key out. No reader can make up for that.

The bucket driver now calls the AWS SDK itself. `gocloud.dev`'s `s3blob` sorts some pages, which hides the store's order, and its removal took seven AWS modules out of the build.

## A wrong guess

The first check at the start used a small first page and then large ones. A store that ignores its tokens passed it, since the second request got everything.

## How it is tested

`listing_test.go` records 40 packs through six kinds of paging, and puts 18 foreign keys in MinIO, 12 of them in a folder too.
