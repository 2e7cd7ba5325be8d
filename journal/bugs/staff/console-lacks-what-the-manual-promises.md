# The console lacked releases and a search by state

**Found by** a tester, who held it against the manual. Halfway through an upgrade no tab showed a release. A search for "live", "off air" or "suspended" matched nothing.

**Cause.** `status` gained its table of releases alone. The search read a channel's trouble, and the page worked out the other states by itself.

**Cure.** It has that table and the line about an upgrade, and searches the state that a row shows. Smaller faults went with these:

- A middle click on "Watch private" gets a token too.
- The fund's tile has its exact balance and its total repaid, and the ledger's table has the last backup.
- Long names wrap sooner, so that the last column stays in view at 1280 px.
- The evidence opens at its top. The focus on its last button had scrolled it.
- A command in "Locked" is set as code.

**Test.** `TestConsoleTablesSayWhatStatusDoes`.

**Cost.** None.
