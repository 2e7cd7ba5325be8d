# An encoder's breaks were lost, split, cut short or never ended

**Found by** outside tests. [One timeline](../../decisions/viewers/one-timeline-of-breaks.md) in the playlist group replaces the rules that caused them.

| How it showed | Cause | Now |
|---|---|---|
| A gap took a whole break, or its end. Calls for breaks then got 409 for good | A mark reached the group only in its own segment's listing | Every source repeats the last marks |
| A splice that an uploader had announced was lost when its gateway restarted | It waited in that gateway's memory | It goes to the group with its file |
| A switch to the backup lost a break and five tags | Spare segments were cut anew from their frames alone | `Recut` gives each new segment the items of its time, and the marks |
| A break with no length outlived its encoder's crash | Only an ended playlist made its end due | So does a new broadcast that is no standby's |
| A recording had a break with no end, if the encoder came back after 35 to 65 s | The group forgot the break before the recording closed | It keeps it for 90 s. A recording or a clip that ends in a break ends it |
| Of two breaks back to back, one of 20 s was listed as 2 s | Any end closed the open break | An end is matched to its event |
| Repeats of an immediate splice, or a splice and a `time_signal`, made two breaks | A repeat was known only within 4 s, and a second start waited for the next segment | A start within its event's break is a repeat, and two for one moment are one |
| A corrected splice kept its old time or length | A correction was dropped as a repeat, or queued beside the first | The last message before it is due holds |
| Our player ended a break at the last one's planned end | That end was sealed into a position that was leased before the next start was known | The `Decide` is refused, and sealed again without it |
| At ten tags a second, tags were up to 6 s from their time, and a break was dropped | What did not fit waited for later segments, with marks behind it | The surplus is dropped and named in its own segment |
| An encoder's tags were lost with a gap | Only their own segment had them | The gateway gives them to the group, also after an outage of the ledger |
| After a fault, posted items came out of order | A gap gave its items back after later segments had taken theirs | A listing has all items that wait, in order, or none |

**Cost.** See the decision.

**Tests.** `TestEachCueIsListedOnceAndEachBreakEndsOnTime`, the tables of `adbreaks`, `TestABreakOutlastsItsPlaylistWhileARecordingCanGoOn`, `TestCuesGoOnThroughAnUpgradeAtAnyMoment` and `TestAFloodOfItemsIsDroppedInItsOwnSegmentAndLeavesRoomForABreak`.
