# An ingest process's pause was blamed on the ledger

**Found by** a tester. After a freeze of 6 s, a channel's page said "The ledger took 4.7 s". After 73 s it blamed a gateway too.

**Cause.** A segment is dated from when it reached the ingest process, and all time before its lease counted as the ledger's. A gateway knew only of its own pauses.

**Cure.** Each check-in says how long the process has been paused in all. A gateway treats those pauses as it does its own, for that process's channels.
To infer a pause from missing check-ins needs no new field, but a gateway that was itself cut off would then blame the process.

The first version passed at 6 s, and still blamed the ledger at 73 s. The process had woken, taken its gateway for dead and moved the channel, and the new gateway did not count a pause from before it had the channel.

**Tests.** `TestConsoleNamesAnIngestProcessThatPausesOrDies`, `TestAnIngestProcessThatWakesIsNamedAtTheGatewayToWhichItMoves`.

**Cost.** One field on the link, which an older gateway skips. A slow segment's `lease` figure still holds the pause; its cause does not.
