# One thrifty channel kept all others new for a minute

**Found by** a model-run test that tried to break [the fix for rate caps](dear-worker-hides-shortage.md).

**How it showed.** One channel under a low cap nearly filled its one worker. Twenty others ran on dearer workers with room to spare. When most of those stopped, 3 or 4 of the twenty stayed on air, where the lowest renditions of 17 fitted.

**Cause.** A channel that comes while the gateway is full stays new for eight times as long, and none ages during a shortage. Both were judged by the cheap workers, for every channel. New channels are sent away before any is trimmed.

**Fix.** Whether workers are full, short or have proven too few is judged by those that the channel is admitted against.

**Test.** `TestFullCheapWorkersKeepNoChannelOfTheExpensiveOnesNew` in `internal/gateway/admission`.

**Cost.** None.
