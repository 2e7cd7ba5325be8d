# A publisher stayed off air after a restore

**Found by** a model-run test of restores, with unchanged programs.

**How it showed.** Its channel had first broadcast after the backup. Each segment got `unknown-channel`, and it neither started again nor exited.

**Cause.** Only `too-far-ahead` made it start again.

**Fix.** So does `unknown-channel`.

**Test.** `TestABroadcastThatARestoreHasForgottenStartsAgain`.

**Cost.** None.
