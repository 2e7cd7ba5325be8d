# An uploader was taken for a rival of its own

Found by a model-run attempt to break [the fix for replaced uploaders](upload-replaced-comes-back.md), which caused it.

## How it showed

One client sent a backlog in parallel, out of order or with a file lost. Up to three files got 409, and were never listed.

## The cause

Any file that skipped a number was taken for a replaced sender's.

## The fix

Such a file is doubted only where a sender has been replaced. The three backlogs now get no 409.

## What was left

A restart counts as a replacement. If the new run then loses the file just before the old run's next number, the file of that number is refused, and the rest go on.
The group sees only numbers there, and by them it is the old sender coming back. Its timestamps could tell them apart. [The group now has them](whose-upload.md).

## Test

`TestARestartedUploaderThatLosesAFileIsNotTakenForItsPast`, in `e2e`.
