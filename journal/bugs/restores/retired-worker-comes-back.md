# A retired worker came back after a hole

Found by a tester.

## How it showed

Retiring is how a worker's key is revoked. The report told staff to enter it again, which only its operator can.

## The cause

It was not among the kinds that are carried over.

## The fix

It is now. An earlier join of that worker is listed as superseded.

## Tests

`TestARetiredWorkerStaysRetiredPastAHole`, in `internal/ledger/money`.

## Cost

A worker that was retired on a lost branch, and is in use on the restored one, must join again.
