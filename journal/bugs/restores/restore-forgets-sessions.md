# After a whole restore, a recorded SRT connection went on air

Found by a tester, and the same for a push's start by a reading of the code.

## How it showed

A recording of an encrypted connection was sent again with no secret, and six old segments were listed as live.

## The cause

A channel's last 1,024 sessions were only in its playlist group, which comes back from the hourly backup. A push's nonce is kept as a session too, so an overheard signed start worked again.

## The fix

Each node archives the sessions that it applies. A restore gives them back from every file, also past a hole and from other branches, since a session can only refuse. Each keeps its connection, so a standby that waits at an ingest process is not taken for a replay of itself.

## Tests

`TestARecordedConnectionOrStartIsRefusedAfterARestore`, in `internal/ledger`.

## Cost

Up to 200 bytes of archive for each connection. No sender waits for the archive, so the last quarter second can be lost, as can what is in a hole or was archived by version 6.
Such a recording is taken once more, since nothing that is left tells it from a new connection. `TestARecordedConnectionIsRefusedAfterARestoreThoughNoArchiveHasIt` is marked.
A push whose start was taken just as the ledger was lost, and never answered, is `fenced` if it repeats that nonce.
