# A post was lost when its segment lacked a rendition

**Found by** an outside test. With the `audio` rendition and workers that stalled for 8 s, four posts that got 204 reached only the sound. Viewers of the video, and its recording, never had them.

**Cause.** The group took any listing of a post's position for its delivery.

**Fix.** From version 9, the group tells the gateway which renditions a listing needs to carry posted items. The `Decide` names the items that it has sealed, and the rest wait again. See [the decision](../../decisions/viewers/which-segment-carries-a-post.md).

**Cost.** Eight bytes in the log for each item. Viewers of the rungs that were made get such an item some segments late.

**Tests.** `TestEveryAcknowledgedPostIsListedOnceInEveryRung` failed for all of its 100 seeds without the fix. `TestItemsWaitForAMissingRungButNotThroughALastingShortage`, `TestAListingThatLacksARungHasPostedBreaksButNoPostedItems`. The first and the last have since become `TestEachCueIsListedOnceAndEachBreakEndsOnTime` and `TestWhichCuesAListingIsSealedWith`.
