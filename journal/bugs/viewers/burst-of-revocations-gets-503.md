# Most of a burst of revocations on one channel got 503

An outside test found it: of 900 revocations at once, about 800 timed out at a healthy ledger, and their viewers played on.

Each change of a record names the version that its caller has seen, so that a call which was given up cannot undo a later one. So each success made all the others try again, and 900 calls took about 400,000 round trips.

Revocations add up the same in any order, and a late one undoes nothing. So a request that only revokes a token names no version. All 900 now succeed, in 4 s.
A queue for each record in the API would also have covered other changes. But each call holds its place until gateways have confirmed it, and 20 at a time took 12 s of the 15. No other change has a reason to come in hundreds for one record.

`TestATokensRevocationIsMadeAtItsFirstTryWhateverHasChanged` shows it.
