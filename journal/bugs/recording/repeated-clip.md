# A repeated request made a second clip

**Found by** a reading of the code. A backend whose answer was lost had no safe way to ask again, and paid for both clips.

**Cause.** Nothing named the request. Its range cannot: "the last 30 s" means other video a moment later.

**Fix.** A request may have a `reference`. The clip's first pack keeps it, with the segments that were chosen. A repeat within an hour finds that clip, finishes it if need be, and returns it, also once the source has ended or is deleted. The same reference with another range is refused.

**Test.** `TestRepeatsOfARequestMakeOneClip`. It failed my first try with three clips for four requests at once: a folder is listed before the claim in it is, so each took the next number.

**Cost.** Each request lists all of the channel's clips, and one with a reference reads the last hour's heads. A recorder of the last release ignores it. A request without one still makes a clip each time.

**What the fix caused.** A tester found that a clip which was refused while its MP4 was made kept its reference for a minute, so the corrected request was refused too. Such a claim is now deleted (`TestARefusedClipLeavesItsReferenceFree`).
