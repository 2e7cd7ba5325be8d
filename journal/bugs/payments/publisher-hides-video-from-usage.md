# A publisher could hide video from its usage

**Found by** a reading of the code. The manual says to bill by usage.

| How it showed | Cause | Fix, from version 7 |
|---|---|---|
| 2 s of video that was signed as 1 s counted as 1 s | Frames may run a second past the stated end. Prices went by the frames, and usage by the statement | A listing also says how much longer its frames last, and usage counts that. With no picture, the sound's length counts |
| Parts that viewers had played counted as nothing, if their segment never ended. The account was charged for them | Usage was counted only at a listing | Each part's command has the price so far. If the position then shows as a gap, usage counts the time and the price of its shown parts |

To refuse the first kind would be simpler, but a publisher whose durations are merely wrong works today.
The ledger cannot tell whose fault a gap was, so shown parts count though the fund repays their tickets. Viewers have had them either way.

A source's last frame has no length of its own. So a publisher can still hide up to one frame's time in each segment, which its playlist then lacks too.

**Tests.** `TestAPublisherCannotHideVideoFromItsUsage`, on real processes, and `TestShownPartsCountOnceWhetherOrNotTheirSegmentIsListed`.

**Cost.** About three bytes in each part's command. A bill can now be higher than the sum of the listed segments.
