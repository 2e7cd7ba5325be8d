# What staff's commands cost playlists, with 100,000 channels

The aim is that no command or page holds up a playlist for 100 ms, and that `status` takes under 1 s. Nobody had measured the first.

## Method

Real processes on one quiet machine of 32 cores. Cell 0 is on the money group's nodes, and cell 1 on its own. Each has half of the channels.
In each cell a reader asks for a live playlist every 5 ms, and 20 encoders end a segment every 100 ms between them. A *hold* is the longest read, or the longest that a listing came after its channel's usual time, while a command ran.
[A patch](what-staff-cost-playlists.patch) has the script, which needs the rig of the outside test. Each column is one run.

## As many accounts as channels

| Took; hold, in ms | 10,000, before | 100,000, before | 100,000, after | The same, with 4 cores for each ledger node |
|---|---|---|---|---|
| Nothing | ; 6 | ; 15 | ; 13 | ; 11 |
| A page of live channels | 7; 3 | 15; 14 | 11; 10 | 7; 9 |
| A page by viewers | 14; 4 | 17; 13 | 17; 11 | 16; 7 |
| A page of suspended channels | 160; 4 | 1,926; 14 | 202; 11 | 174; 10 |
| `status`, the slowest of three | 222; 4 | 1,890; 18 | 1,537; 16 | 812; 12 |
| `status --json` | 382; 4 | 4,705; 15 | 4,466; 12 | 2,643; 16 |
| `channel list --json` | 571; 5 | 6,067; 14 | 5,014; 12 | 5,287; 15 |
| `account list --json` | 310; 4 | 1,996; 17 | 1,936; 15 | 2,320; 13 |
| `channel usage` | 374; 4 | 2,881; 16 | 2,951; 17 | 2,863; 12 |
| `ledger backup` | 198; 5 | 1,114; 17 | 776; 14 | 803; 15 |
| The console's start and its tables | ; 4 | ; 15 | ; 13 | ; 12 |
| The first seconds of `channel move --from` | ; 9 | ; 27 | ; 25 | ; 21 |
| The first seconds of `cell empty` | ; 19 | ; 33 | ; 21 | ; 19 |
| The leader's cores, under the readers and encoders alone | 0.30 | 0.31 | 0.33 | 0.27 |

Three other runs of `status`, before its last two changes, took 925, 966 and 1,027 ms. So it is about at its aim, and not safely under it. I did not trace the 1,537 ms. The host kept that run's cores waiting for 4 s in all, and the next one's for 1 s.

## One account with 99,000 private channels

| Took; hold, in ms | Before | After | Before, with 2 cores for each ledger node | After |
|---|---|---|---|---|
| `account suspend` | 632; 82 | 1,555; 66 | 935; **111** | 1,691; 70 |
| `account resume` | 660; 28 | 1,570; 12 | 590; 49 | 1,501; 18 |
| Revoking a signing key, which a customer may do | 595; 18 | 1,470; 16 | 1,175; **125** | 1,487; 25 |

## What changed

| Cause | Fix |
|---|---|
| A change to an account gave each of its channels a command in its playlist group, all at once, and again every 20 ms until applied. That filled the queue in which segments wait | 1,024 for each 20 ms. One channel's own order does not wait for those. The resets after a restore or an emptying had the same flood, and are paced too |
| A page of suspended channels fetched every record, and asked the cells about each | The ledger leaves the others out. It ends a page after 10,000 of those, so that it holds its lock for a few ms |
| `status` assessed and sorted all rows twice, walked all of them for each gateway, and copied them to find a few | Once. Only rows that need attention are sorted, and a gateway's report costs only its own channels. `BenchmarkSummary` went from 784 to about 200 ms |
| Its process collected garbage while nearly all was in use | It lets the heap grow fivefold |

From reading I expected the first to stop playlists for seconds. It was a tenth of one, and over the aim only on small nodes. Pacing makes those calls a second slower. Gateways hear of a suspension from the money group, so it takes hold no later.

**What stands in the way of a faster `status`.** Of 925 ms, 410 were one answer with all accounts, beside one with all channels, 120 the cells' standby money by account, and 350 the summary. To be much faster, the ledger would have to choose the rows itself.

## Two bounds that were missing

| What | Before | Now |
|---|---|---|
| One account's records, in each ledger node | 2.2 GB, nearly all of it restreams' URLs | From version 9 those take at most 64 MB, which is six usual ones for each of 100,000 channels. With the largest meta and origins too, the records take about 350 MB |
| A list with no limit | All records in one answer | Refused past 32 MB from version 9. Our commands now page accounts too. A cell's copy for `status` has only outlines |

I first meant to bound an account's records as a whole. But a record changes after it is counted, by dates that the ledger adds, so a node that had loaded a snapshot could reach another sum, and refuse what the others take.

**Tests.** `TestAnOrderToEveryChannelOfALargeAccountFloodsNoPlaylistGroup`, `TestASearchForSuspendedChannelsFindsThemAllInPagesOfBoundedWork` and `TestAnAccountsRestreamsAreBoundedAndAreListedOnlyInPages`.
