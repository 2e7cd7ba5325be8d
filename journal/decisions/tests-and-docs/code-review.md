# Second readings

## The gateway

**The problem.** `scheduler`, `payments`, `registry`, `gateway` and `transport` hold the money and the checks, and only their
author had read them. Their tests asked whether anything wrong was listed or left behind, and seldom what one party's
fault cost the others.

**The method.** Each file was read against the promises. Each suspicion became a test, which had to fail before its
fix. Figures from `scheduler` are from its simulated fleet of 20 workers.

### Fixed

| Fault | Before | Fix | Test |
|---|---|---|---|
| A paused referee stays linked, so spot checks waited for it | 16 of 600 segments lost a rendition | While no referee answers, another operator checks | PausedRefereeCostsNoRendition |
| A job with two matching outputs was not looked at again when its referee left | The rendition was dropped | It is accepted then | MatchedOutputsAreListedWhenTheirRefereeLeaves |
| A worker could offer room, hold each job for 200 ms and answer "full", for ever | Never set aside | After 16 such offers with no delivery, each is a strike | WorkerThatOffersRoomAndNeverHasAnyIsSetAside |
| With no referee, a worker whose outputs were malformed kept getting jobs | 479 of 1,200 segments incomplete, from one worker | Each is a strike; under 3% are incomplete | MalformedOutputsSetAWorkerAsideWithoutAReferee |
| A source too slow for any worker earned strikes for all who tried it | Honest workers were struck | No strike if several tried and none finished | SourceThatIsTooSlowEverywhereSetsNobodyAside |
| One job that no worker was cheap enough for sent every new segment through the queue | Other accounts waited a tick, and lost bundling | New segments use the room that waiting jobs cannot | AccountThatCanAffordNoWorkerHoldsUpNoOther |
| All voids went in one request, and were forgotten if it was refused | 5.1 MB for 30,000 accounts; the ledger takes 4 MiB | Reports of about 50,000 voids | EachReportOfVoidsFitsInARequest |
| A stopping gateway could buy books after closing its own | Two more orders, whose prizes would stay in escrow for a day | It stops buying | StoppingGatewayBuysNoMoreBooks |
| A new ladder applied to the broadcast on air, whose playlist kept the old one | Paid outputs under new names, and only gaps for viewers | A gateway asks the playlist, once for each broadcast | BroadcastKeepsItsLadderWhenTheChannelsChanges |
| A gateway with no workers listed gaps while another had some | Gaps | For a segment's first second it sends the publisher on. Then it takes it, so no workers anywhere is still a gap | PublisherLeavesAGatewayThatHasNoWorkers |

Voids that the ledger refuses are now logged. The page on payments said that a check may exceed the rate cap; it goes to a referee instead.

### Left as it is

| What | Why |
|---|---|
| A worker claims 60,000 slots and does nothing | A wrong guess: it should have swallowed the queue. In a minute of 200 channels it got 49 jobs, against 19 with 6 slots, and all 6,000 segments were complete. Not tried in overload |
| Trickled and oversized replies | The size is checked before memory is taken, one reply at a time for each link. A trickled job is hedged and its ticket voided |
| Reconnecting | Strikes, probation and quarantine belong to the key, and outlive the link |
| One delivery clears a worker's strikes | A worker that does one job in three is hedged, and not set aside. Changing that changes routing |
| A slow source when the budget for hedges is spent | Its one worker is struck, since that looks the same as idling |
| A worker's assignment is checked only when it connects | It can keep a link to a gateway that was its own while another was absent |
| Over 4,096 separate voids in one book | The ledger refuses that book's part of the report, and those tickets stand. It takes thousands of tickets far below the usual price |

### Defaults and warnings

| Warning | Finding |
|---|---|
| An empty config file gave the defaults | Fixed: it is an error. A failed copy could start a gateway without its auth webhook, or a ledger node on another folder |
| The ops port asks for no credential | Left. It is on loopback by default, off for a joined worker, and changes no state. Profiles go only to its own machine |
| An issued key could not be revoked | [Fixed](../ledger/revocation.md). A ledger node also holds the network's key, so a stolen one still means a new network |
| No two workers may share a folder | The folder is locked |
| RTMP, SRT and HTTP carry the stream key in the clear | All are on loopback by default |
| The player's libraries may come from a CDN | They are checked against pinned hashes |
| The console speaks plain HTTP | It needs a token, and leaves loopback only with `--url` |

## Lodging, frozen snapshots and the hand-written paths

**The problem.** About 10,000 lines were added side by side, and they hold secret seeds, state that is encoded while it
changes, and three paths that bypass a library on a public port.

**The method.** Reading, with one question for each part, and 15 s of fuzzing for each parser of RTMP and MPEG-TS.

**One fault.** Admins who entered one invoice at the same moment, as a record's first funding, each found its id unused:
100 was credited as 200. Such calls now take turns on the leader (AdminsWhoEnterOneInvoiceAtOncePayItOnce).

The other answers come from reading, which is weaker evidence than a test, so the table gives what each rests on.

| Question | Why not |
|---|---|
| Can a seed or a winner be learnt early? | `sealed` and `winner` are outside every record that a reply carries, and change no version of the feed. A lodging commits even when empty. An early redemption is refused before its point is looked at. An admin's backup does show them, which the manual now says |
| Does a frozen snapshot see later changes? | Money: books are cloned before a change, channels are replaced, and seeds, convictions and request ids are only appended to or cut at the front. Playlists: the same for entries, and a frozen array is never moved in place |
| Can a request be smuggled through `fastget`? | It parses with `net/http`, takes only a GET without a body, and hands anything else back unread |
| Can an RTMP stranger take memory? | A message is charged in full before it is allocated. A chunk size of 0 is refused |
| Can bytes that did not come be listed? | Listing, seconding and probation all ask `delivered`, and a referee's missing output is no verdict |
| Can a held open wait for ever, or prove a stale read? | Every waiter has a claim that lapses in 2 s. The leader's interim answer has id 0, which proves nothing |

| Left as it is | Why |
|---|---|
| A blocking reload outlives its connection by up to 6 s, so the limit on connections does not bound them | To notice the close takes the second goroutine that `fastget` exists to save. Each playlist group takes 131,072 readers at most |
| A gateway that refuses a segment after opening it keeps its claim | The next gateway waits for up to 2 s, of the segment's 6 |
| `wire.Serve` is used only by tests | Six packages' tests would each repeat it |

Three pieces of logic stood twice, and now stand once: the durable write of the ticket log, reading a ladder, and reading a slice.
