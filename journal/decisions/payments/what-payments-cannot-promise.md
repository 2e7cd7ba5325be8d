# What payments cannot promise

Each of these was looked at again for a fix. They are arguments, with no new runs.

| What happens | Why no fix is seen |
|---|---|
| An honest result that comes after its listing is paid only for 20 in time, so a worker that then leaves loses it | A copy of the listed rendition has the same bytes, and a receipt proves no work. To pay them all pays a worker that never transcodes. To hold the listing for them freezes viewers for any withholder. `TestAnHonestWorkerThatLeavesLosesOnlyTheResultThatCameAfterItsListing` holds the loss to that |
| A result is unpaid if its gateway dies, or its link stays away for 2 minutes, after its ticket was made void | Only that gateway has the source against which to check it. To let the ticket stand pays every dead worker |
| A tenant whose own workers would have made a gap is repaid for it, if the gateway or the ledger failed during that segment | What the workers would have done is not known. The record is the same as an honest tenant's, to whom P10 owes the refund. The tenant cannot cause the failure, and `fund limit` bounds what it gets |
| A segment is bought at two gateways when the first falls silent | Nothing tells a slow gateway from a dead one. The account is charged once |

The lab's audit [fails the last of these](second-purchases.md) unless the lab itself made the fault.

### A second attempt on the late result

The proof is that an honest late result and a copy are the same message. Two ideas change the message.

| Idea | How far it goes |
|---|---|
| Pay for the pieces of output that came before the listing, which cannot be copies | It shrinks the loss to the last chunk's share, where the proof holds again. It fails on a low-latency channel, whose parts are public. It would also pay a withholder most of its price for nothing that could be used, and withholding is what makes viewers wait |
| Have each worker also send a secret by-product of the work, such as a hash of the encoder's inner state, which is never published | This does tell the two apart, unless a colluder shares it. But ffmpeg gives out nothing that costs as much to derive as the encoding, and it would change every engine and the workers' protocol. It too pays for results that nobody could use |

So the proof holds for today's engines, and not for every conceivable one. Neither idea was built. A result is earned by when it arrives, and the manual states that as a limit.

### A third attempt: its operator's other workers cover a leaver

The 20 results in time only bound what copying can gain, and the money goes to the operator. So `siblings-cover-a-leaver.patch` takes them from the operator's other workers at that gateway, once a worker has left. The scheduler's tests of late results and debts pass with it.

| The operator has | The leaver | Afterwards |
|---|---|---|
| No other worker there, or none with results to spare | Unpaid | |
| Another, with 20 in time | Paid | That one has none left |

It was not kept. It moves the loss: the other worker's next late result, which the manual calls earned, now waits for 20 more, and is lost if that one leaves too. Drawing on a second count for each operator would avoid that, but doubles what a copier can take, to one in ten.
And it does nothing for a small operator, or for a fleet that stops together. `TestAnHonestWorkerThatLeavesIsPaidForAResultThatCameAfterItsListing` is marked.

### Listings that the fund bears

One cause is mended. Charges and voids that waited in a cell came too late if the cell stayed away for ten minutes, and [a gateway now repeats them itself](../../bugs/payments/one-standby-book-sent-all-tickets-to-the-cell.md).
A gateway that dies still takes its last charges along, which is a tenth of a second's. `TestAnAccountBearsAListingThoughItsGatewayDiesAtOnce` is marked. These were weighed, and not built:

| Idea | Why not |
|---|---|
| Charge before the listing | A death then bills an account for video that was never listed, which P10 forbids. Now only the fund can lose |
| Keep charges in `gateway.dir` | The write also follows the listing, so it only narrows the window |
| Have the playlist group charge, in the entry that lists | It alone closes the window. Every listing would carry its tickets, and each group would need a queue to the money group |
| Take a refund back when a late charge comes | The account may have spent or withdrawn it |

## The manual's other exceptions

| The manual says | Why it stays |
|---|---|
| A result is unpaid if its worker dies before a gateway has it | Nobody else knows that it was made |
| A dry account's worker waits, if the fund is empty or staff do not approve | To pay it would pass the deposit and reserve. It is no longer lost: [the ledger keeps it](arrears.md), and so does [its gateway](kept-debts.md) until then, however long that is away |
| A ticket is lost if its gateway dies before lodging it, and its worker's disk is lost too | Those are its only copies. Its output was not listed, since a listing waits for the lodging. To lodge first puts a commit before each job |
| Such a win must be claimed within a day | Its prize is in escrow meanwhile, and the ledger cannot tell an absent winner from none. With no limit, each crash would lock accounts' money for good |
| An account can be refused while a dead gateway's books hold its money, for that day | It is the other side of the same limit. To free the money sooner lets a valid win go unpaid, or the account overspend |
| Or for seconds, while a living one's do | [Mended for publishers](../../bugs/payments/small-account-refused-after-a-move.md). A book that has a ticket must keep its prize |
| Faulty hardware is convicted | Its signed output is the same as a cheat's. Staff have a week to overturn |
| A power cut tears records of tickets | No pay is lost. A worker signs a result only once its ticket is synced, so a torn ticket had earned nothing, and the ledger pays a lodged one unasked. `TestDamageCostsOnlyItsRecord` and `TestAFailedDiskAcknowledgesNothing` |
| A dry account is advanced money | Only against [a void ticket of the same worth](pledges.md), or by staff. Every prize is in escrow before its tickets exist |
| An account can have a `debt` after a restore | Only from the change logs of a release without archives, which can lack a funding whose spending they have. That money has been paid out |
| A refund can stay `owed` | An empty fund has nothing to pay with, and a tenant can cause the refunds that wait for staff |
| A listing can go uncharged | [The fund bears it](../ledger/duties-after-done.md#lost-with-a-gateway-on-purpose) |
