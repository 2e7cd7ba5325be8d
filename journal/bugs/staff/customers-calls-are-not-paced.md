# A customer's changes of restreams and defaults were not paced

**Seen.** In an outside test a customer made 1,400 in 18 s, and staff's own changes of that channel got 503.

**Cause.** Each route had to remember to set `as_tenant`, and three did not. The request for an account has no such field.

**Fix.** The code that all routes share marks the context of a customer's call, and the ledger's client sends that as a header. The fields stay for ledger nodes of the last release, and for accounts' own keys.

**Test.** `TestEveryChangeOfACustomerIsPaced`.

**Cost.** None. Until the ledger's leader is upgraded, those three calls stay unpaced.
