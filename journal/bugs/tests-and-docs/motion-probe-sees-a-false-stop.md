# The probe of a player's motion saw a stop that never happened

## What was seen

On crowded cores, `TestPlayerMovesSoonAfterAnyTrouble` once said that the picture stood still 3.7 s after segments had stopped failing. Its limit is 3 s.

## A wrong guess

A player that resumes with a long backlog could jump at the next arrival, so the jump's threshold was put one interval beyond the longest backlog.
But the log rules that out for this run. From position 9 to 15 the player showed all 120 frames, from the same buffer.

## The cause

The probe read `currentTime` every 50 ms, and called the picture still if it had moved by 5 ms or less. Chromium keeps an interval's phase, so a tick that comes after 146 ms is followed by one after 4 ms.
The failed run had lost 92 ms to other work, as one tick after 142 ms would.

A healthy player's page was blocked 80 times, for 90 to 140 ms. Its video fired no `waiting` or `seeking`. The probe saw six stops, each in a tick of 3 to 5 ms.

## The fix

The probe passes over a tick that comes within 25 ms of the last. In the same run it then saw none. A real stop still shows at the next tick, and the limit is as it was.
