# One slow upload turned the backlog behind it into gaps

**Found by** a model's reading of [the fix that lets a waiting upload age](retried-upload-is-new.md), which caused it.

**How it showed.** In a test, the first file of a backlog took 12 s to arrive. The four behind it waited, and were 6 to 12 s old when they were submitted.

**Cause.** An upload waited for an earlier one for as long as any byte of that came.

**Fix.** It waits 4.5 s at most, if only one is missing. That one gets 410. Where several are still arriving, passing them would lose more than it saves, so the wait goes on.

**Test.** `TestAnUploadThatTricklesInCostsNoOtherItsDeadline`, in `internal/ingest`.

**Cost.** A file that ends 4.5 to 5.5 s after the next one is lost, where both might just have been listed.
