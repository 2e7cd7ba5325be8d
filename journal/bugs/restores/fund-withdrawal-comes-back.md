# A withdrawal from the fund came back after a hole

Found by a tester.

## How it showed

9,000 came in and 7,000 were withdrawn. After the restore the fund had 9,000.

## The cause

Only the withdrawals of accounts and operators were carried over.

## The fix

The fund's is too, once for each id. If the fund does not cover it, all that it has is taken, and the rest waits. Freezing, as for an account, would have needed a check at each place where the fund pays.

## Tests

`TestAWithdrawalFromTheFundIsCarriedOverOnce`, in `internal/ledger/money`.

## Cost

Refunds stay owed until staff enter the lost addition again.
