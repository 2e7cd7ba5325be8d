# Usage past a hole was lost

Replaced in part by [usage across restores](../../decisions/ledger/usage-across-restores.md), which ends what was still open.

A tester's lead, shown by a test.

## How it showed

The archives had the usage from after a hole. The restored ledger had none of it, and the report did not say so. A platform bills from it.

## The cause

Usage was read only from the batches that were replayed.

## The fix

Left-out batches raise the totals too, once their channels have been carried over. Usage names only a channel, so it is dropped for a name that two accounts have had.

## Tests

`TestUsagePastAHoleIsKept` and `TestALeftOutChannelsUsageIsNotBilledToItsNamesake`, in `internal/ledger/money`.

## Cost

A restore reads the left-out files once more.

## Still open

If two branches both broadcast in one hour, it gets the larger total. Both totals include what came before they parted, and the files need not say how much that was, so their sum could bill it twice. No fix was built. `TestAnHourThatTwoBranchesShareHasTheUsageOfBoth` is marked.

Usage is archived once a minute, so a restore after a crash loses the last. `TestARestoreKeepsTheUsageOfTheLastMinute` is marked.
