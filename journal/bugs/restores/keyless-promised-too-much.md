# The manual said that a restore takes a thief's stream keys away

Found by a tester.

## How it showed

A stolen key rotated a stream key, and was then shut out, all past a hole. The stream key went on air, and `keyless` was empty, though the manual said that it lists keys which a former owner or a revoked admin chose.

## The cause

The manual was wrong. A revocation undoes nothing that the key did, so the lost ledger had that stream key too. The ledger cannot tell a theft from a planned change of keys, and an API's admin key has chosen the key of every channel. A restore that took those away would put a whole platform off the air.
`keyless` is for a key from another branch, which staff could not see when they shut its chooser out.

## The fix

The manual says so, and tells staff to rotate stream keys after a theft.

## Tests

`TestAStreamKeyThatOutlastedItsChooserIsCarriedOver`, in `internal/ledger/money`. It passed before, since no code changed.

## Cost

None.
