# The console resumed a channel for a moderator who meant to suspend it

**Seen.** An outside test typed a reason while another moderator suspended the channel. Enter then lifted the suspension. And while an account was suspended, its channel offered only Resume, which recorded a false "resumed".

**Cause.** One button took its meaning from the channel's state, which also covers the account's.

**Fix.** Two buttons keep their meanings, and Enter presses Suspend. Resume is on only while the channel itself is suspended.

**Test.** `TestTheConsoleNeverResumesForAModeratorWhoMeansToSuspend`, in Chromium.

**Cost.** To resume takes a click.
