# `funds.low` came with 99.5% of the deposit left

**Found by** a model-run trial of the API. An account with 5,000,000 and one small channel got the event after 32 s, with 21 hours of money left.

**Cause.** A gateway sent it for any book that was smaller than it had asked for. The ledger grants at most a 260th of the deposit, and a gateway asks for about eight minutes' worth. So the threshold was about 35 hours of one gateway's spending, and no page said so.

**Fix.** The event now means that the deposit will last under an hour. Each sale of a book tells the gateway the account's deposit, and the sum of what it has paid and has in escrow.
The rise of that sum over ten minutes is the account's pace through all gateways. The pace is at least the price of one channel, so a tiny deposit is low at its first book.

| Option | Why not |
|---|---|
| Document the old threshold | It depends on how many gateways carry the account, and on the size of books |
| The gateway's own pace | With ten gateways the warning would come six minutes before the end |
| A tenth of the last funding | It needs new state in the ledger, and says nothing of how long there is to act |
| The account's record that gateways already follow | The ledger does not send it for a sale or a payment |
| Divide by the time actually seen, if that is under ten minutes | Ten gateways each buy two books at a broadcast's start, which looks like a flood |

**Tests.** In `runway_test.go`, with 1, 10 and 6,000 channels and deposits for 3 and 21 hours, the event comes with 54 to 66 minutes left. With 20 minutes of money it comes with over 15 left.

**Cost.** Two numbers in each sale, and at most 21 samples for each account that a gateway carries. A ledger node of `6ed46092` sends no balance, so there is no `funds.low` while one leads the money group.
