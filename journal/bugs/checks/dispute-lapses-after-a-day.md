# An open dispute lapsed after a day

**Found by** a reading of the manual, which said both that a dispute outlasts any absence of referees, and that it is kept for a day. A cheat on an engine that had no referee for a day went free.

**Cause.** A node dropped every record at that age.

**Fix.** An open dispute that has its evidence is made younger shortly before that, for as long as its engine is not retired. Gateways, referees and other nodes hear the new age as they hear any change, so their own rule stays.

**Test.** `TestADisputeWaitsForARefereeUntilItsEngineIsRetired`.

**Cost.** Both parties' jobs are checked, and their bonds stay, until staff run a referee on that engine or retire it. The docket's size is bounded as before.
