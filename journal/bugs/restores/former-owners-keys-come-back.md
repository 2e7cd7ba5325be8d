# A former owner's replaced keys worked again

Found by a tester, and the signing key by a reading of the code.

## How it showed

An owner replaced a leaked stream key, revoked a signing key and deleted a channel, on a branch that was lost. The restored ledger gave the account a new owner. A second restore listed all three as carried over, and made none.

## The cause

Each was checked for permission again, against today's owner, and the refusal was ignored.

## The fix

Only the subject is checked. A former owner or a revoked admin may be a thief, so a stream key that one of them chose is replaced by one that nobody holds, and the report lists the channel as `keyless`.

## Tests

`TestNoKeyThatAFormerOwnerGaveUpOrChoseWorksAfterARestore`, in `internal/ledger/money`.

## Cost

Such a channel cannot broadcast until it gets a new key, though the former owner may have been honest.
