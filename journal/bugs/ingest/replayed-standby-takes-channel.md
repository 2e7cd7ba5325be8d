# A recording of a standby's encrypted SRT took the channel

**Found by** a tester.

**How it showed.** A backup's encrypted connection was recorded and played again, with `backup/` changed in its clear stream id. It disconnected the live primary and listed 250 old frames. No key or passphrase was needed.

**Cause.** The playlist group noted a handshake's salt only at a Start, and most standbys never make one.

**Fix.** Admission commits the salt, in a `Handshake` command, before the caller is answered. That also covers a caller that is dropped before its first segment.
The command binds the salt to a number that the process draws for the connection. So a repeated admission, or a second Start of one connection, is no replay.

**Tests.** `TestARecordingOfAStandbyIsRefusedAtEveryProcess` in `e2e`, and `TestASessionBelongsToTheFirstConnectionThatShowsIt`.

**Cost.** One commit for each encrypted connection, and 8 more bytes for each in a snapshot. Such a caller is refused while its playlist group is down, as it already was while the money group is.
The command needs version 7. Until `upgrade finalize` only a Start notes a salt, and nothing can refuse the recording of a standby from before then but a new key.
