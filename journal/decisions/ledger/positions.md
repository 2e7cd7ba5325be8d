# What the playlist group must know, so that no gateway has to stay alive

Six wrong answers had one cause: a fact lived at a gateway, or at a position, and was lost with it. Log 4 and snapshot 3 move them all into the group at once.
A command of log 3 or earlier is marked as it is decoded, and the three rules that changed keep their old form for it. Each e2e test in `e2e/positions_linux_test.go` failed on the released build.

| Fault | Options | Chosen, and why |
|---|---|---|
| A retried upload got a new position, and a cheat's disputed bytes were listed | Doubt the whole channel for a while; check the first upload of every broadcast; keep doubts by upload number | By number. The first makes gaps of innocent segments where there is no referee, and the second makes every start need two operators |
| A gateway can die between a failed check and telling of it | Ignore the few ms; doubt what it held | A gateway that is cut off cannot tell for seconds. So a broadcast that begins with an upload has as many uploads checked as the last one left unlisted |
| A paused gateway listed video from after a suspension | The API calls the playlist leader; the leader stamps every command from its money replica; every node drives a counter into the group | The counter. It survives a crash between the two commits, and is safe to repeat. A broadcast from before the upgrade is ended only by a suspension, or old counts would end it |
| While only the money group was out, no gap appeared | Lease first and then refuse; a note that takes nothing | The note. A lease would make the next gateway a taker-over, with every job checked |
| A listing waited 3.6 s at a paused ledger, past its maker's conviction | Withdraw it; let it expire | A withdrawal queues behind the listing. It expires 300 ms after its review, by the leader's bound on the gateway's clock less the round trip, and each retry doubles that so that a slow ledger still lists |
| A lost segment's position went to the encoder's next broadcast, and left no gap | Always a gap; never; by time | A gap if the segment should have ended. An encoder that is back sooner lost only part of one, and an upload that is sent again lost nothing |

The expiry does not close the window: an entry that the leader has proposed can still commit after a later conviction. It bounds it by 300 ms and one commit.

A second reading found that each start dropped the last one's doubts, so an uploader that moved twice got its later uploads through unchecked. They now stay while their numbers may still come.

## Dating a lease

A lease was dated from the arrival of the first chunk, which a full link delays by seconds. The request already carried the publisher's reading of the gateway's clock, so that dates it now.
A request that is over a second old buys nothing until its trailer, as before, but is noted at once. In the test, with a request held for 3 s, the gap came 21 s after the first frame, and now comes within 9.

## Two gateways that vouch for each other

A gateway sent its encoders away if a peer was ready, or if no peer answered. In a site that is cut off neither holds. From inside, that looks exactly like the loss of another site with most of the ledger,
so no rule can be right in both. We took the rule that a peer which fell silent within 3 s of the ledger shows a cut. If the other site really is lost, encoders are dropped during an outage that nobody could have served.
Counting silent peers against those that answer was the first idea. It fails when the site that is cut off has most of the gateways, and a gateway that has long been dead would count.

## Memory at the trailer

A segment that turned out large was refused at its trailer, after its workers had nearly finished. Room is now taken as chunks come, before workers get them. Once half is bought, the segment may overdraw the store's reservations,
which count each byte twice, and it is the channel's next segment that is refused. The budget for arriving bytes can still refuse a last chunk, since it is the hard bound on memory.
