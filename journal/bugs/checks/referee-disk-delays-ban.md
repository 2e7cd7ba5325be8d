# A referee whose disk stalled banned nobody

Found by a model-run test of the core, which tried to break [the fix for lost findings](finding-lost-in-restart.md).

## How it showed

The only referee's syncs took 40 s. 25 s after its finding there was no conviction, the cheat had had 180 tasks past its 10 s, and 58 positions lacked a rendition.

## The cause

That fix put a sync before each announcement. A write that failed was passed over, but one that hung was waited for.

## The fix

A verdict waits 0.5 s for the disk, and is then announced while the write goes on. Its file is removed only once the write has ended, so none is left behind.
The same mistake is not in a gateway's disputes, which go to the ledger and to its disk side by side.

## Test

`TestAVerdictIsAnnouncedThoughTheDiskStalls` in `internal/worker`.

## Cost

While its disk stalls, a referee's verdict is in memory only, there and at every gateway, until the ledger has it.
