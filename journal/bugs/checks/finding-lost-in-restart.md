# A referee's finding was lost if the nodes restarted during a ledger outage

Found by a model-run test that followed up the known weak points of checks.

## How it showed

A referee found a cheat wrong while the ledger was down, and told every gateway. All were restarted before the ledger came back. The cheat kept its bond, and got all of the next eight segments.

## The cause

A verdict was only in memory until the ledger committed it.

## The fix

The referee syncs the verdict and its evidence to `worker.dir` before anybody hears of it, announces what it finds there at each start, and removes a file once the ledger has answered. A write that fails is logged, and the verdict goes out all the same.

## Tests

`TestAVerdictOutlastsItsRefereeWhileTheLedgerIsDown` and `TestARefereeNeedsAFolderThatItCanWrite` in `internal/worker`.

## Cost

One sync before each verdict. A referee now needs a folder that it can write, and refuses to start without one. The guide's old config, under the shipped unit, must be given `dir: /var/lib/tombola/referee`.
