# A slow ledger left listed segments uncharged

**Found by** the lab's audit, in runs that were made to trace [a busy ledger's findings of P10](../../decisions/ledger/recovery-from-overload.md).

**How it showed.** `many-gateways-squeezed` was cut to 30 gateways and 300 channels on five cores, with books of 15 rounds and of 40 or 100 jobs, so that many prizes fall in a run. The ledger had about a quarter of a core for 50 s.
Two runs broke "the fund bears no prize for a listed job", once and five times. Each such segment was listed while the ledger took seconds to answer. Its prize was flagged or refunded. No account paid too much.

**Cause.** A gateway charges once its listing shows. Unless it listed the position before, it reads the playlist to learn that. It gave each read 1 s, and then began another.
A ledger that needs over a second for each read therefore answered none, and the bill was flagged when its time ran out. Three flags probably came after the refund, which these short rules make after 30 s.

**Fix.** The read lasts for as long as the bill may wait.

**Test.** `TestAListingIsChargedThoughEachReadOfThePlaylistTakesOverASecond`, on real processes.

**Cost.** One more goroutine for each bill that waits.

## What that left

The same run with that fix had two such findings, where it had five. Their gateways logged the loss of the playlist group 4 and 14 s after the listing.
A gateway that could not read the playlist before the entry had left it, or within a minute, did not know whether anybody could see it, and flagged the bill.

**Second fix.** The playlist group says so, and the minute is deleted.

1. The answer to a listing says whether it showed. That settles nearly every bill with no read, and replaces the gateway's guess from its previous position.
2. If the listing waits behind an undecided position, or its answer is lost, the gateway reads the playlist for as long as the ledger would still take the charge.
3. If the entry has left by then, or an outage came between, it asks the group. From version 8 the group keeps, for 20 minutes, which gateway listed each position. A leap removes the listings that it hides.

The group keeps ranges of positions. A channel that stays at one gateway has one, of 32 bytes, and a listing adds nothing to the log. A gap, a move or a listing out of order starts another, up to 1,024.

| Option | Why not |
|---|---|
| Charge on the listing's answer, shown or not | A listing can wait behind an undecided position, and a long outage then removes it unseen. The account would pay for that |
| Only the first step | It passes the marked test, but in both findings the listing may have waited for an earlier one. A lost answer is not covered either |
| Keep four bytes of each listing's proof | It is exact, but takes 2.4 kB a channel for 20 minutes, in every snapshot |
| Keep a receipt until its gateway says that it has billed | It adds a field to every listing, and still needs a time limit for dead gateways |
| Always ask the group | While ledger nodes of the last release lead, each listing would cost one more command |

A range names a gateway, and not a listing. If one gateway offers two listings of a position, and the first one's answer was lost, only the second may be charged from the range.

**Tests.** `TestAListingIsChargedThoughItsGatewayThenLosesThePlaylistGroup` has lost its mark. `TestAListingIsChargedThoughItsAnswerIsLostAndItHasLeftThePlaylist` goes through all three steps on real processes, and `listers_test.go` has the group's rules.

**Cost.** A bill that waits keeps its segment in memory, now for as long as the outage. The gateway takes no new segment of that group meanwhile.

**What stays.** A charge must reach the ledger. A gateway that dies first, or is cut off for 8 minutes while rounds go on, leaves its listing to the fund.

## The other finding

One task was read 6.8 s after its segment's last byte, together with its cancel, and made nothing. The gateway had its position at 5.2 s, and its writer drops a task that is past its time. So it [probably waited](../../decisions/scheduling/stale-sends.md) for a worker that had no CPU.
None of five runs bought a rendition twice. [Earlier runs did](../../decisions/payments/second-purchases.md), and the records of those at full size are lost.
