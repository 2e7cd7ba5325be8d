# A channel named `m` could not take encrypted SRT

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** Its stream id was refused for its mode.

**Cause.** The bare name was read as the field `m`, with no value.

**Fix.** A field needs its `=`.

**Test.** `TestAChannelMayBeNamedLikeAFieldOfTheStreamID`.

**Cost.** None.
