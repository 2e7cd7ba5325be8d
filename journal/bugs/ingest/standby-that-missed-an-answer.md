# A standby that had missed one answer never went on air

**Found by** a tester.

**How it showed.** A standby was paused during its start, and the primary reconnected. At the next failover it was fenced at every try, while health listed it.

**Cause.** It kept the nonce of any start that failed. The first had taken effect, and the playlist group fences a nonce whose broadcast has been replaced.

**Fix.** That refusal drops the nonce. Other refusals keep it: they may come from a gateway, which cannot know whether an earlier try took effect.

**Test.** `TestAStandbyThatMissedAnAnswerStillGoesOnAir`.

**Cost.** That one failover takes 250 ms longer. Until version 7 is active, an encrypted SRT standby in this case is disconnected as a replay, and must dial again.
