# A channel that moved into a new cell cost other channels a segment

**How it showed.** `TestALostCellIsEmptiedWithAllThatItHeld` failed once. A channel of the healthy cell had a gap, 231 ms after its segment came, just as that cell took over the lost one's channels.
A tester found it too: five healthy broadcasts ended as lost, in a cell's first minute.

**Cause.** A moved channel counts as last heard at 0 on its new group's clock. To make that look long ago, the group put its clock forward to one minute.
In a cell under a minute old, that made every pending segment of the group overdue. The clock then stood still for the rest of that minute, so no deadline passed.

**Fix.** A move leaves the clock alone. In a group's first 12 s, a moved channel now looks as if it had just been on air, which refuses only a sender that has gone or has lain unread.
Taking a lost cell's channel had a second such leap, to 12 s, which it shared with restores. Only restores keep it, since they end every broadcast anyway.

**Test.** `TestAnAdoptionInANewGroupLeavesOtherChannelsTheirTime`.
