# A finish beside a standby that could not start was announced as lost

**Found by** a tester. The [wait for a standby](playlist-closes-though-a-backup-waits.md) had caused it.

**How it showed.** A primary finished while the auth webhook kept a publisher's standby off the air. The playlist closed, but the only event said `lost`.

**Cause.** A finish waited 12 s for the standby. A broadcast is announced as lost 12 s after its last segment, which is a moment sooner.

**Fix.** The wait ends a second before that, if the standby has had at least 4 s.

**Test.** `TestAFinishBesideAStandbyThatCannotStartIsNotAnnouncedAsLost`.

**Cost.** A standby has 11 s, not 12. A sender that listed nothing in its last 8 s is still announced as lost if its standby is stuck.
