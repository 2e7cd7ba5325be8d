# A waiting upload cut the one before it short

**Found by** a model that repeated a test: `TestAnUploadAgesWhileItWaitsForASlowOneBeforeIt` failed 10 times in 500. It came in with [one owner and one cursor](../../decisions/ingest/upload-owner.md), and was never released.

**Cause.** A file waited while the streamed one before it was arriving. Between that one's last byte and its turn at the lock it counted as whole, and the waiting file went first. The streamed file's last frame then moved to the next segment.

**Fix.** The next file also waits for a whole file that completes the cursor's. The test then passed 2,000 times.
