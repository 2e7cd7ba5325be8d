# A deleted channel was still served

**Seen.** A tester got its segments just after `DELETE` had returned, again once a new channel had its name, and again 40 s later while the ledger was down.
In another run a checker flagged the playlists of a public channel that had taken a private one's name. One that was looked at was empty, and said only that the old broadcast had ended.

**Cause.** Only the gateway's copy knew of a deletion. That lags, and once it was stale it let in every name. The playlist hid only a namesake's private entries, and was told only of names that had been private.

**Fix.** The deletion [waits for the gateways](../../decisions/viewers/changes-wait-for-gateways.md), and they remember the last names that were deleted. From version 7 the playlist group is told of every deletion, and of the next creation. It then hides all earlier entries, and the name is off air until its new channel broadcasts.
The two can reach the group as one bar. So the record says that it is `recreated`, and the old broadcast ends first, since that frees a position which the new one will use.

**Test.** `TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned`, `TestNothingOfADeletedChannelIsServedUnderItsNamesake` and `TestAPublicChannelsNamesakeHasNoneOfItsVideoAndAllOfItsOwn`.

**Cost.** A commit to the playlist group for each later change of a name that was once deleted. Until `upgrade finalize`, a public channel's namesake still shows its last segments.
