# Past a hole, a convict's operator withdrew the bond

Found by a tester.

## How it showed

A worker joined and was convicted, both past a hole. That is the usual order, since a new worker's first jobs are all checked. The conviction waited for the join, which only the cheat's operator could enter again. After the release it withdrew all 400,000.

## The cause

A conviction named only a key. Its bond came from a join, and joins are not carried over. The same cause had three more forms: a join that is in no file, a lost rise of the rate, which left most of the bond free, and a join that a retirement had superseded.

## The fix

The archive keeps with each conviction its worker's operator, rate and bond. Carrying it over makes the worker if that is missing, bans it, and takes the bond from that very operator. If the balance is short, the conviction goes on waiting until its hold ends, and takes each funding that staff enter again. In an archive of version 6, the worker's joins tell the same.

The tester proposed to carry joins over. That misses the join in no file, and would put back to work a key whose retirement is in the hole.

A second tester found that the fix listed a join as superseded though an overturn waited behind its conviction. Such a join is now to be entered again (`TestAnAcquittedWorkersJoinIsListedToBeEnteredAgain`).

## Tests

`TestAConvictsWholeBondIsHeldPastAHole` and `TestAConvictsBondIsTakenFromTheFundingThatStaffEnterAgain`, in `internal/ledger/money`.

## Cost

About 100 bytes of archive for each conviction. Such a worker must join again after an overturn.
Until version 7 is active, the bond gets only what the operator has at the restore, since nodes of version 6 would not take the rest. To take it on newer nodes alone would part their states. `TestAConvictsBondIsTakenFromAFundingThoughTheUpgradeIsNotFinal` is marked.
