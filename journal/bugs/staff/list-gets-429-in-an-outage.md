# In an outage of the ledger, a customer's list got 429

**Found by** a tester: one of four lists was told to ask for fewer at once.

**Cause.** An account's lists are made two at a time. Those two hung on the ledger, and the next one's turn did not come.

**Cure.** A list whose turn does not come gets 503 if the ledger does not answer. It shares the probe of `/readyz`, so a crowd of them asks once a second.

**Test.** `TestAListThatWaitsInAnOutageIsNotToldToAskForLess`.

**Cost.** That refusal can take 2 s longer.
