# A sender was given the terms of the key that replaced its own

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), in 1 seed of 3,500. A segment was listed with its sound alone just as the stream key was replaced, and its source was refused for good.

**Cause.** Terms prove that a sender had a key. The answer carried the channel's terms as of the answer, which were the new key's. The sender had neither that key nor, any longer, the old terms.
The answer to a source that a former sender handed in had the new terms too, so it could have passed for that key's holder after the next rotation.

**Fix.** A sender gets the terms of when it was authorized, and a former sender gets none.

**Test.** `TestASenderIsNotGivenTheTermsOfAKeyThatReplacedItsOwnMeanwhile`.
