# Both copies of a kept source went to one zone, and a single copy stayed single

**Found by** an outside test, and the second half by a review. With two recorders in each of two zones, one died with the ledger. 28 of 84 sources had both copies in the other zone, and were lost with it.

**Cause.** A gateway walked an order that was sorted by distance from the channel's owner, even when the owner had failed. And whatever it managed was final.

**Fix.** It chooses each next recorder by its distance from the one that has the source. Two copies are also a state that recorders repair, with no ledger (`keptsources/copies.go`). Every 5 s each asks the best-placed others which of its sources they lack, and copies those that none in another zone has. It keeps the list of recorders on its disk, for a restart in an outage.

Two recorders finish with a source at different times. If each took the other's "lacks" at its word, they would hand it back and forth for ever. So one that has taken a source and finished with it says that it does not want it.

**Tests.** `TestASourceGoesToTwoZonesWhicheverRecorderFails`, and those in `copies_test.go`.

**Cost.** While a channel has sources waiting, each holder sends one list of their names every 5 s: about 10 kB after ten minutes. Nothing in calm. We did not time it with many channels.

**Not changed.** A publisher can have sources kept without broadcasting, and pays no ticket for them. They are bounded by real time and by its account's share of the disks, and count as its storage.
