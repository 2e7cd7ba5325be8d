# A stream over its cap took the channel, or escaped the cap

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** A stream at up to twice `max-kbps` threw the live encoder off, and was stopped a few seconds later. An uploader at that rate was never stopped for good.

**Cause.** The cap allows a burst of 2 s, and each broadcast got a new one. A first segment was judged with it, and an uploader begins a broadcast at each move and after each refusal.

**Fix.** While another sender is on air, a first segment must be within the cap by itself. Otherwise it is dropped, and the next is tried. A gateway keeps a channel's excess across broadcasts, and only time off air pays it back.

**Test.** `TestAnUploaderOverItsCapNeitherTakesTheChannelNorEscapesByMoving` and `TestANewBroadcastGetsNoNewBurst`.

**Cost.** An encoder that reconnects in a burst loses that segment. Each gateway still allows its own burst.
