# A payout is kept in the money group, and every gateway reports it

**The problem.** An operator named each withdrawal, but the name was only in a ledger node's log. Nothing told a platform to pay, and the statement had only each day's sum.

The money group now keeps a list of the withdrawals that have unlocked, for 92 days. The statement reads it.

Events wait in playlist groups, which may be on other nodes than the money group.

| Option | Why not |
|---|---|
| The money group's leader posts the event as it unlocks | A crash between the two commits loses it, and it would post events that nobody collects if there is no webhook |
| Put payouts in the feed that gateways follow | Each gateway would be sent 92 days of them at its start, and the feed would need a way to drop them |
| **Gateways with a webhook ask for the last day's every 5 s** | Chosen. A playlist group drops repeats, as it does for convictions |

The event's id is made of the holder and the withdrawal's id, and has no mark of a restore. A restored ledger unlocks the same withdrawal again, and a platform must see that as a repeat.
With several cells, each cell's gateways send the event once, under that same id.
