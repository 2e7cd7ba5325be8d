# A mistyped upload URL showed the stream key in health and logs

**Found by** a model-run test of access.

**How it showed.** An upload to `/live/KEY/KEY` was refused with a cause that quoted the name. A token with only `read` could then see the key in the channel's health.

**Cause.** Causes quote what a peer sent, and are kept and logged as they are.

**Fix.** All causes reach the log and the status through `ingest/trouble.go`, which now blanks whatever looks like a key's secret: in either case, with or without its channel, and before the text is cut to length.
The pattern that finds a key in a stream id was too narrow for this, as it misses `KEY0.mp4`. The sender's own answer still quotes it whole.

**Test.** `TestACauseThatIsKeptHoldsNoStreamKey`.

**Cost.** A word of exactly 26 letters is blanked too.
