# Small faults of the player

**Found by** a tester, in Chromium.

| How it showed | Cause | Cure |
|---|---|---|
| In a frame of 343x193, a refusal covered the notice | Both lie over the picture | A narrow picture shows only the notice |
| No token, and a deleted key, both read "may have expired" | One sentence for the state | One for each, and a copied moment says that it has no token |
| After a quality was chosen, keys did nothing, or changed the quality | The menu kept the focus, and was given every key | It gets only those that are not the player's |
| `controls=0` said "Press play" | The sentence assumed a button | It is left out |
| An early `seek`, and `t=` on a channel's link, were dropped | There was no timeline yet | The place is kept until the recording is known |
| A phone showed no length | It was hidden for lack of room | It goes on a second line |

**Tests.** `TestThePlayerOfARecordingSuitsPhonesSmallFramesAndKeys`, `TestALinkKeepsItsMomentAndItsTokenAndLeadsBackToLive`. Each case failed before.

One more showed when `TestPlayerSaysWhyNothingPlaysAndGoesBackToLive` failed once on crowded cores: "Back to live" came and went again for a paused viewer. For one tick, a segment that had just come counted both as in hand and as still to fetch. The first guess, that the lag dips, was wrong: keeping the button once shown failed that test every time.

**Cost.** None.
