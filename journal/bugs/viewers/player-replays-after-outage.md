# The player played old video again after an outage of the ledger

A model-run test saw 4 s played twice, once. A model-run trial in Chromium then showed it.

## How it showed

A broadcast had ended, and the page said so. The ledger then stopped for 13 s. When it was back, the player played all 10 s of the playlist again, as "Playing, verified".
With the encoder on air, or dropped, outages of 5 to 45 s showed no replay: hls.js keeps its session through those.

## The cause

A failed request starts a new session, from the first position that the browser lacks. If the playlist had nothing from there on, the session was given all of it.
A session that gave up also began its successor where it had itself begun.

## The fix

A session is shown nothing before its first position, even if that leaves an empty playlist. It then waits, as for one that has drained. One that gives up hands on the position after the one on screen.

## Test

`TestPlayerShowsNothingTwiceThroughAnOutageOfTheLedger`, in `e2e`. The second cause was found by reading, and has no test: 90 s of errors did not make hls.js give up.

## Cost

After such an outage the page shows no last picture, only "The broadcast has ended". A session that gives up skips the rest of the segment on screen.
