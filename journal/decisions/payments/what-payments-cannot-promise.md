# What payments cannot promise

Each of these was looked at again for a fix. They are arguments, with no new runs.

| What happens | Why no fix is seen |
|---|---|
| An honest result that comes after its listing is paid only for 20 in time, so a worker that then leaves loses it | A copy of the listed rendition has the same bytes, and a receipt proves no work. To pay them all pays a worker that never transcodes. To hold the listing for them freezes viewers for any withholder. `TestAnHonestResultAfterItsListingIsPaidThoughItsWorkerThenLeaves` is marked |
| A result is unpaid if its gateway dies, or its link stays away for 2 minutes, after its ticket was made void | Only that gateway has the source against which to check it. To let the ticket stand pays every dead worker |
| A tenant whose own workers would have made a gap is repaid for it, if the gateway or the ledger failed during that segment | What the workers would have done is not known. The record is the same as an honest tenant's, to whom P10 owes the refund. The tenant cannot cause the failure, and `fund limit` bounds what it gets |
| A segment is bought at two gateways when the first falls silent | Nothing tells a slow gateway from a dead one. The account is charged once |

**Left to try.** The lab's audit still fails the last of these unless the lab itself made the fault. The playlist group's leader could record each takeover with its silence, and the audit go by that. `TestATakeoverFromAGatewayThatItsHostSilencedBreaksNoRule` is marked.
