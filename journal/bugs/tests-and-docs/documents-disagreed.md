# The documents disagreed in thirteen places

**Found by** a model that listed every promise of the documents, without reading the code.

**Cause.** Each page had been mended alone, so one fact stood in several, and only some were changed.

**How each was settled.** The brief wins, and otherwise the stronger promise, unless it cannot be kept. Each was held against the code.

| | The pages said | Now |
|---|---|---|
| 1 | Only P10 falls short under faults, though P2, P3, P7 and P8 had caveats too | The product was wrong in all five, and each was narrowed. What is left stands at the top of `promises.md`. See below |
| 2 | A last gateway lists again after 33 s, and yet every segment has two copies | The product was wrong, and [is fixed](../scheduling/lone-gateway-lists-one-copy.md). P9 says when a network has one gateway |
| 3 | Nothing that failed a check is listed, and yet it could be | The product was wrong [at one gateway](../checks/listing-commits-after-finding.md) and [across two](../checks/failed-bytes-at-another-gateway.md). One case is left, and both pages have it |
| 4 | The publisher, and a stall, "lose nothing" | Neither can be kept, since P2 makes a gap of whatever is 6 s old. The page now says that this is the only loss. The changelog's line describes a past release, and stays |
| 5 | A result is earned when it arrives; late ones are paid one in 20; cancelled jobs are unpaid | One rule: it is earned if it arrives before the listing. `cancelled_jobs` never counted a result that was sent. [Late ones cannot all be paid](../payments/silent-worker-loses-pay.md) |
| 6 | An event's id is never used again, though a restore uses positions again | Both were true. After a restore ids have a suffix, which the page left out. `TestEventsGetNewIDsAfterARestore` |
| 7 | A deleted channel gives 404, and its segments stay; off air gives 404, and a refusal after 0.75 s | Tried on a network: a suspended channel's segments are served, and a deleted one's get 404 with its playlists, so none is listed and P9 holds. Off air, the refusal after 0.75 s is the 404 |
| 8 | `read` allows every `GET`, but a customer sees only its account | The code refuses a customer `/metrics` and statements. Both pages say so |
| 9 | 1,500 frames or 600 or 8,192; references and 13, or 12 | Three limits: 600 of a segment's own, and with its pre-roll 1,500 at ingest and 8,192 at a worker. Ingest's page lacked the first: an upload of 800 frames is refused by name. The 13 is right, and counts the picture in hand |
| 10 | A bond is 2,000 jobs or 3,200; a gateway looks dead after 0.5 s or 300 ms | It is 2,000 jobs at twice the rate, and so 3,200 of 720p30. A pause of half a second [now buys nothing twice](../payments/bought-twice-after-a-pause.md) |
| 11 | With no workers segments are gaps, or `source` and `audio` are listed | Both: the ladder's renditions are gaps. `TestTheSourceIsListedWithNoWorkerAndAReplayIsNamed` |
| 12 | A gateway that is cut off stops after 1 s, 2 s or 5 s | It starts no segment after 1 s, and no job at all after 5 s. The 2 s is the audit's slack on the first |
| 13 | A worker whose engine has no referee is idle, or works | It works, but those whose engine has one come first. Its own message said so |

## What the first leaves

| | Why no design avoids it |
|---|---|
| P2 | A group can make no gap of a position that it has not heard of, nor know that a segment ended early, nor how long it was down if its clock is wrong |
| P3 | A gateway that reaches nobody can tell nobody. The next checks every job, so it takes two colluders, who pass any check |
| P7 | The same, for a referee. [A paused worker](../checks/task-arrives-after-ban.md) reads when it likes |
| P8 | [A late result cannot be told from a copy](../payments/silent-worker-loses-pay.md) |
| P10 | [Nobody can tell whether a silent gateway will wake](../payments/bought-twice-after-a-pause.md), and P8 has its workers paid either way |

Not all that is left is shown to be unavoidable. A disk could keep a result or a dispute through the death of its process, and a gateway that is cut off from the ledger could report its positions through its peers.

**Tests.** None is new, since the product's faults have their own. **Cost.** None.
