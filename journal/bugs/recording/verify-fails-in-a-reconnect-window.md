# `verify` failed an honest recording in a reconnect window

**Found by** an outside test. Three minutes after the encoder had left a channel with a window of ten, `verify` said that its recording "may have been cut short", and exited 1.

**Cause.** A live recording that had not grown for three minutes was taken for an early copy. That bound was older than reconnect windows, which keep a recording live for up to 30 minutes.

**Fix.** The bound is the longest window, and those three minutes.

**Cost.** An early copy passes for 33 minutes after its last segment, where it did for three. It is reported as not ready, and an exported folder must still be ready. Signing the channel's window in the manifest would keep the shorter bound for other channels, but released players and verifiers refuse a manifest of a new version.

**Test.** `TestEveryChangeToARecordingIsFound`.
