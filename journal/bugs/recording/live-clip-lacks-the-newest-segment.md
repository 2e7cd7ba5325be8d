# A live clip lacked the segment that was just listed

**Found by** a tester, with no fault. A clip of a channel's last 2 s, asked for as an upload returned, had the file before. After a broadcast's first file the answer was 409, "not being recorded now".

**Cause.** A clip went by what the recorder had. That hears of listings twice a second, and then has to fetch the bytes.

**Cure.** Before it places a clip in a live recording, the channel's recorder waits for a feed that it asked for after the request came, and for the bytes of all that this names. Viewers' requests do not wait.

**Tests.** `TestALiveClipHasTheSegmentThatWasJustListed`, `TestAChannelCanBeClippedFromItsFirstListing`, `TestAnOwnerThatHasCaughtUpReadsTheSegmentThatWasJustListed`.

**Cost.** A live clip takes up to 0.5 s longer. While a listed segment cannot be fetched, or the channel's recorder has just died, the request waits or gets 503. The feed comes from a follower, so a listing that this has yet to apply can still be missed.
