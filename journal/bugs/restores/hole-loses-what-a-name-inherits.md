# Past a hole, a name lost staff's cap, or kept a lifted suspension

Found by a tester.

## How it showed

Staff capped a channel, and its owner deleted it and created it again. The cap was listed as superseded, and the successor had none. Another name was suspended, resumed and deleted. The resumption could not be entered, so its next channel began suspended.
A cap that was entered again also tightened an account's limit that staff had lifted after it.

## The cause

A name's later channels inherit both. But deletions and creations were carried over in order, while caps and resumptions were left for staff to enter afterwards.

## The fix

Staff's limits on a channel are carried over in order, as those on an account were. Only staff's later value replaces one, and not the owner's. The restore itself makes a last resumption of a channel that is deleted by then.

I first tied limits to the name, as suspensions are. Five of the 80 seeded restores failed: a limit or a resumption fell on a namesake from another branch. Both now need a channel that the ledger has or has had. Only a limit whose channel is in no file waits for the name.

## Tests

`TestStaffsCapOnANameIsAsItWasPastAHole`, `TestOnlyStaffsLaterCapReplacesALeftOutOne` and `TestADeletedNameKeepsItsLastSuspensionOrResumptionPastAHole`, in `internal/ledger/money`.

## Cost

A raised cap is carried over too, though a second hole may hide that it was lowered again.
