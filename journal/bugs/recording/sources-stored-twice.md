# Sources were stored with two recordings

An outside test found it, with real processes.

**Seen.** An overload of two minutes ended a recording, and one recorder was away. Two exports had the same video, and it counted twice toward storage.

**Cause.** Each recorder judges its own copy at its own time, and looked for the other's only in the recording that it chose.

**Fix.** A recorder looks in every recording that could have the source, before it writes and again after. At least one of two then sees both copies, and removes the later. That costs a listing of each such recording for each batch.

**Test.** `TestRecordersThatChooseDifferentRecordingsStoreASourceOnce`.
