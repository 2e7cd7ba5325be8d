# The player's false sentences

**Found by** a model-run test of the player, in Chromium. Each was a guess, put as a fact.

| How it showed | Cause | Fix |
|---|---|---|
| "No video yet", from a gateway that never answered | Any wait of 2 s for the first playlist was taken for a broadcast's start | It says "Loading" until it knows |
| "A new broadcast has begun", after an encoder's pause | Any need for a new session was taken for one | It compares the broadcasts' numbers in the proofs |
| "You have paused", after scrolling away | Chromium pauses a muted video that started by itself, while it is out of sight | The player asks it to play once it has started |
| The warning of a replay faded in full screen | The bar faded whenever the video played | It fades only while the video is live |
| "Buffering" and "Live" in turn, in a run of gaps | Each jump over a gap counted as movement | A starved player shows its known trouble at once |
| "It is a replay or is delayed", with no connection | A picture that stood still went on ageing | It says that nothing has played since |
| 720p under the label 240p, after a pause | The segments in hand were no longer listed, so they could not be loaded again | Choosing a quality while behind starts over at live |
| "Close to your clock", 20 s before it | One sentence covered 30 s either way | A date in the future is named |
| A wrong key "certifies the broadcaster" | The note was set before any proof | It is set by the first segment that plays |
| "Late", for `/watch/demo%2Fx` | Any other 404 was taken for lateness | Only a gateway's own words for that are |

One of the new tests once waited in vain for "has ended", and the page said "late". By reading, that happens when an ended playlist's last entry is a gap, so an ended playlist is now never called late. It did not come again in 24 runs.

**Tests.** `TestPlayerDoesNotGuessWhyNothingPlays`, `TestPlayerKeepsToAPauseThatIsTheViewersOwn` and `TestPlayerSaysThatARunOfGapsIsLostVideo`, in Chromium.

**Cost.** A viewer who is behind loses their place by choosing a quality.
