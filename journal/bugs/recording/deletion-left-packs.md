# A deleted recording kept its packs in a folder

`du` showed 248 MB for a recording that had been deleted. Each try had removed three of its 4,321 packs.

Packs were removed while the listing went on. A folder's listing reads every entry again for each page, and fails on one that has just gone. The caller saw success, because the next recorder found the tombstone. The tests' recordings all fitted the first page, of four keys.

All keys are now listed first. `TestADeletionRemovesEveryPackOfALongRecording` fails without that.
