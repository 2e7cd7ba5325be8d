# A failover from a dead publisher lost up to 1.6 s of video

**Found by** the simulation.

**How it showed.** It did so in 6 of 12 stories with an even backup, once those counted every frame.

**Cause.** A publisher reported every 2 s, and so was lost only after 5. The segment that followed its last was by then too old to list.

**Fix.** A publisher asks with each report whether it has a standby. If so, it reports four times a second, and is lost after 3 s.

**Test.** `TestAStandbyGoesOnFromEverySenderThatFails`.

**Cost.** Eight times the reports, from publishers that have a standby.
