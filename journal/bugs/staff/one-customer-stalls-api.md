# One customer's lists stalled the API for staff

**Found by** a model-run test of access.

**How it showed.** A customer with 10,000 idle channels asked for its live ones from 256 connections, well under its rate limit. Staff's `suspend` took 8 s, `/readyz` said that the ledger did not answer, and the API held 2.9 GiB.

**Cause.** A token's limit counted calls and not their cost. Each of these read all of the account's channels, and every caller waited in one queue for the 64 calls of the ledger's client.

**Fix.** A customer's lists of channels and usage take turns: two for an account, whatever its tokens, and 16 for all customers. A call that waits holds nothing, and gets 429 after 15 s.
Refusing at once would have broken a backend that makes a few such calls together.

**Test.** `TestOneCustomersListsLeaveTheLedgerToOthers`.

**Cost.** An account's lists are slower when it asks for many at once. A list by state still reads every channel of the account.
