# More than four standbys stayed

**Found by** a tester.

**How it showed.** Of 19 backups that connected at once, 8 stayed.

**Cause.** Each counted the others once, in a list of at most 16. One that was not in the list passed.

**Fix.** The leader says in every answer whether a standby has four older ones. Its process drops it once that has held for 3 s, since the leader may still count one that has just gone on air or died.

**Test.** `TestFourOfManyStandbysStay`.

**Cost.** A silent standby now counts, until its connection times out. A leader of the last release does not say this, so during an upgrade a fifth may stay for a while.
