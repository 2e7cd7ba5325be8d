# A restore past a hole destroyed the outage's kept sources

An outside test found it, in three runs of three. Recorders deleted them while the ledger was still paused.

| Past the hole | Lost | Cause | Now |
|---|---|---|---|
| A channel was created | All from before the restore | A carried change got the restore's date | It keeps its own |
| It got a new key | All from after | The same, so the key seemed to stop its own sender | The same |
| Recording was turned on, which staff must enter again | All | The ledger said that it had never been on | Until the release, nothing is deleted on the ledger's word. Recording that is turned on by then counts from when it was last turned off |

The last rule can keep a source that came while recording was off, if a gateway took it for want of the ledger, it still waited at the restore, and staff turn recording on before the release. Nothing tells that from the lost change, and a deletion cannot be undone.
From the restore until staff turn recording on again, the channel is not recorded, and its senders offer nothing: 8 of that test's 23 pieces. To carry the setting over would record a channel whose later "off" is in a hole.
An order that falls on a namesake keeps the date on which it does so.

It costs recorders' disks the forbidden sources until the release.

Tests: `TestARestorePastAHoleForbidsNoSourceThatItsOrdersAllowed` and `TestNoSourceIsDiscardedOnTheWordOfALedgerThatMayLackOrders`.
