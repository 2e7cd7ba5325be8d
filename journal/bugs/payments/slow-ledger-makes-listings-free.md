# A slow ledger left listed segments uncharged

**Found by** the lab's audit, in runs that were made to trace [a busy ledger's findings of P10](../../decisions/ledger/recovery-from-overload.md).

**How it showed.** `many-gateways-squeezed` was cut to 30 gateways and 300 channels on five cores, with books of 15 rounds and of 40 or 100 jobs, so that many prizes fall in a run. The ledger had about a quarter of a core for 50 s.
Two runs broke "the fund bears no prize for a listed job", once and five times. Each such segment was listed while the ledger took seconds to answer. Its prize was flagged or refunded. No account paid too much.

**Cause.** A gateway charges once its listing shows. Unless it listed the position before, it reads the playlist to learn that. It gave each read 1 s, and then began another.
A ledger that needs over a second for each read therefore answered none, and the bill was flagged when its time ran out. Three flags probably came after the refund, which these short rules make after 30 s.

**Fix.** The read lasts for as long as the bill may wait.

**Test.** `TestAListingIsChargedThoughEachReadOfThePlaylistTakesOverASecond`, on real processes.

**Cost.** One more goroutine for each bill that waits.

## Open

The same run with the fix had two such findings, where it had five, and listed over twice as many jobs. Their gateways logged the loss of the playlist group 4 and 14 s after the listing. One run of each shows no rate.
A gateway that cannot read the playlist before the entry has left it, or within a minute, does not know whether anybody could see it. It flags the bill, and staff decide. `TestAListingIsChargedThoughItsGatewayThenLosesThePlaylistGroup` is marked.

| Option | Why not |
|---|---|
| Charge on the listing's answer | A listing can wait behind an undecided position, and a long outage then removes it unseen. The account would pay for that |
| Charge for an entry that has lately left the playlist | It may have left as soon as it showed |
| Have the answer say whether the listing showed at once | It would pass the marked test. But in both findings an earlier position's answer came at the same instant, so the listing may have waited for it. Not built |

## The other finding

One task was read 6.8 s after its segment's last byte, together with its cancel, and made nothing. The gateway had its position at 5.2 s, and its writer drops a task that is past its time. So it [probably waited](../../decisions/scheduling/stale-sends.md) for a worker that had no CPU.
None of five runs bought a rendition twice. [Earlier runs did](../../decisions/payments/second-purchases.md), and the records of those at full size are lost.
