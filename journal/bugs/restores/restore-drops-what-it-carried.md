# A restore dropped what it listed as carried over

Found by a tester.

## How it showed

Past a hole, staff had created an account and two channels, replaced the account's stolen key, made one channel private and suspended the other. The report called the last three carried over. Once staff had entered the creations again, the stolen key withdrew the deposit, and the channels were public and open.

## The cause

A decision about a missing record counted as done. The report was written before anything was applied, from the kind of each command alone.

## The fix

Creations are carried over too. A decision whose record no file has waits for it. The report is made last, from what the machine did. [The decision](../../decisions/ledger/carrying-decisions-over.md) has the rules.

## Tests

`TestWhatShutsSomebodyOutOfALeftOutAccountHolds` and `TestAChannelThatAFullerArchiveBringsGetsTheKeyThatWaitedForIt`, in `internal/ledger/money`.

## Cost

Waiting needs version 7. Before that, such a decision is listed to be entered again. A line that waits is no longer in `carried` as well.
