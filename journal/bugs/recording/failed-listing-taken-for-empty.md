# A folder that could not be listed was taken for an empty one

Two testers made a listing fail for 5 s, by a mode and by EIO. The API showed no recordings. The recorder began number 1 again under its tombstone, and the sweep erased the whole broadcast.

**Cause.** `fileblob` skips a folder that it cannot read, and a write counted as stored if its name was free.

**Fix.** Folders are listed with `os.ReadDir`, and only a missing one is empty. A write counts only if the store then lists it as the newest.

**Test.** `TestAFolderThatCannotBeListedIsNotTakenForEmpty`, `TestOneAnswerThatNothingIsThereIsNotBelieved` and `TestAWriteThatLandsUnderATombstoneFails`.

**Cost.** See [the checked store](../../decisions/recording/checked-store.md).
