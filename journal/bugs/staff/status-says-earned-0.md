# Without the ledger, `worker status` said that it had earned 0

**Found by** a model-run test of bonds and pay.

**How it showed.** With the ledger stopped, a worker that had won prizes was shown a bond, a rate and earnings of 0, as after a forfeiture.

**Cause.** The ledger's figures were plain fields, which stayed at zero.

**Fix.** They are one record, which is absent from the text and the JSON if the ledger did not answer. The text gives the folder's own winnings as a lower bound.

**Test.** `TestWithoutTheLedgerAWorkersStatusDoesNotSayThatItHasNothing`.

**Cost.** A script must allow for the missing fields.
