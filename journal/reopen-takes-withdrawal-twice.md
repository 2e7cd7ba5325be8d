# `redo --reopen` took one withdrawal twice

Found by a model-run test of restores. **Open.**

## How it showed

A withdrawal of 1,000 was waiting at the backup, and was then paid. Staff restored and released too soon, so the restored ledger paid it too. Both ledgers showed 1,000 withdrawn. After a second restore and `redo --reopen` the account showed 2,000, and no problem was listed.

## The cause

A payout's line has only a holder and an amount. `redoPayout` finds no waiting withdrawal for the second line, concludes that the logs lack one, and takes the money anew.

## Test

`TestAWithdrawalThatTwoLivesPaidIsTakenOnce`, in `internal/ledger/money`, is marked as failing.
