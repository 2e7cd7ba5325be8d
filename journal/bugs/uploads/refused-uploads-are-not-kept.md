# Uploads that were refused before they were cut were not kept

An outside test found it, with real processes.

**Seen.** An uploader got 503 for an overload for 25 s, and none of its files was kept. Another test lost 5 to 16 files while a restored ledger was paused, and was told to run `ledger release` in place of `ledger resume`.

**Cause.** Only a segment of a running broadcast could be kept.

**Fix.** A refused file leaves by the [one exit](../../decisions/recording/one-exit.md). The refusal names `ledger resume`.

**Test.** A planted fault in the simulation.
