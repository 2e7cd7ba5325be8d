# Where a tenant's data or a peer's bytes set a size

**Problem.** Outside tests found seven ways for one tenant to stop a node. They were two mistakes: an outsider's bytes reached code that could panic or allocate, and something was bounded by its count of records, or not at all.

**Method.** We read every `io.ReadAll`, JSON decoder and image decoder outside the tests and the lab, listed the constants that name a limit, and read the restreams' libraries. Rows marked *new* had no bound, or only a count. For the others we read the constant or the call, and ran no new test.

## A restream's receiver

| What | Bound |
|---|---|
| Anything that an SRT receiver sends | *New:* nothing is kept. [The sender](srt-sender.md) holds 340 KB of its own packets, and more only within the budget, and reads 2,000 a second |
| An RTMP service's answers | 64 KB are parsed. *New:* a chunk's buffer is 64 KB too, and the rest is read at 64 KB a second |
| Addresses of a host | Three are tried |
| Restreams | 10 for a channel, and only while it is on air. A URL has 1,024 bytes |

## The HTTP API and the console

| What | Bound |
|---|---|
| A request | 16 KB of headers and 16 KB of JSON, on 1,024 connections. 4 KB in the console |
| Slate pictures | 8 MiB and 4,096 pixels a side. One is converted at a time. *New:* eight are in memory at once, two for an account |
| An answer | *New:* it is encoded before its status is sent, and no failure to write it is a panic |
| A list | 1,000 entries, two lists at a time for an account. *New:* the ledger sends them in pages of 2 MiB |
| Changes | Two a second for an account, after its burst. *New:* on every route |

## The ledger

| What | Bound |
|---|---|
| A request | 4 MiB, or 16 KB and room for a slate's picture from a key with no role |
| A channel's record | About 50 KB: 10 restreams, 1,000 revocations, 1 KB each of meta and origins, and 8 rungs |
| An account | 100,000 channels, 10,000 revocations, 16 signing keys, and 1,000 slate pictures of 24 KB |
| A page of a cell's catalog | *New:* 1 MiB and one record. Beside it are one batch of takedowns, of 1 MiB, and 2,000 names. An entry may have 8 MiB |
| `Sync` | *New:* pages of 1 MiB for gateways, and 4 MiB for `status` and the console |
| Posted metadata | 1 KB each, and 64 waiting |

## A gateway and an ingest process

| What | Bound |
|---|---|
| Its copy of the channels | *New:* its share of `memory_mb` by their bytes, and no longer by their count |
| Answers that are passed from another cell | *New:* 512 KiB each, in the budget |
| Downloads of recordings; of live segments | The budget; the store, which cuts slow viewers off |
| A playback token | 2 KB |
| Counts of viewers | A sample of 4,096 |
| RTMP from an encoder | 256 chunk streams, and commands of 16 KB. Media is in the budget |
| SRT from an encoder | Its packet size is checked, and 1,000 unanswered acknowledgements are kept |
| WHIP | An offer of 32 KB, and 2,048 packets held for reordering |
| An upload; a frame; a source | 64 MiB; 10 MiB; 32 MiB and 600 frames of 4,096 pixels a side |
| A worker's frames and outputs | The link's limits are checked before a frame is read. An output's follows from its source, up to 32 MiB |

## Still bounded only by a count

| What | Worst case, by arithmetic | Why it stays |
|---|---|---|
| All of an account's records, in a ledger node | 100,000 channels with 22 KB of restreams are 2.2 GB. At its pace that takes an account over four days | A limit on an account's bytes is a new rule of the money group |
| `ListChannels` with no limit, and `Inspect` with channels | All of those records in one answer | Released commands ask so, and would show a first page as the whole list |
| Channels that have a sender, in a gateway's copy | Four for each MB of `memory_mb`, at up to 80 KB each. Each needs its key shown every 20 s | They are never dropped |
| Channels that one `Sync` names by imported keys | 16,384 records | Only staff import keys |

The first two [have been bounded since](../measurements/what-staff-cost-playlists.md#two-bounds-that-were-missing).

## Fuzzing

| Target | Runs | Found |
|---|---|---|
| `FuzzSRTReceiver`, at most 1 MB allocated for a call | 190,000 in 40 s, under a limit of 3 GB | Nothing |
| `FuzzRTMPService`, at most 4 MB | 288,000 in 40 s after the fix, likewise | [A buffer of 10 MB](../../bugs/restreams/rtmp-chunk-size-takes-megabytes.md) |
| `TestNoValueOfAnyFieldEndsOrFillsTheAPI`, at most 200 MB resident | 2,779 calls, and 4,704 with another seed, of which 484 were accepted. The API held 94 MB | Nothing beyond [the date](../../bugs/staff/date-past-9999-ends-the-api.md) |

Every run of the tests plays 602 seeded cases of each of the first two, and all of the third. Its clips, metadata and ad breaks are for a recorded channel that is on air.
