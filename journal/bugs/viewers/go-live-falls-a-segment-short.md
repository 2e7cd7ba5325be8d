# Go live falls a segment short

**How it shows.** `TestPlayerSaysWhyNothingPlaysAndGoesBackToLive` failed once: after Go live, the picture had not jumped by 3 s. Eight more runs passed.

**Cause.** The jump left out any segment that was listed and not yet fetched. At the moment of a listing, the time since the last one also falls to 0. So a press just then went 2 s too little.

**Fix.** A viewer's press counts what is listed. The jump still ends 1 s before the end of the buffer. The player's own jumps are as before.

**Test.** The cause was first found by reading. `TestGoLiveAtTheMomentOfAListingGoesAllTheWay` now presses as the player asks for a new segment. Without the fix it falls 1.99 s short.
