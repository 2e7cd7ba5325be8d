# A deleted recording's sources came back in the next

An outside test found it, with real processes.

**Seen.** A live recording was deleted during an overload. The sources from before the deletion were stored with the next recording, and exported.

**Cause.** Refused segments share one position, at which the next recording begins. Nothing compared a source's date with the deletion's.

**Fix.** A tombstone has the ledger's date. A source that came before it is the deleted recording's, and is erased.

**Test.** `TestWhereASourceBelongs`, and the simulation, which deletes live recordings.
