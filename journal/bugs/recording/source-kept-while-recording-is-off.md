# Video was kept while recording was off

An outside test found it, with real processes.

**Seen.** Recording was off for 16 s while a channel was refused for an overload. That video was stored for good as kept sources.

**Cause.** A sender learnt new terms only from a segment that was taken. The recorder kept any source whose broadcast was listed after it, which rules out an `end`, and not this.

**Fix.** [Orders are dated](../../decisions/recording/dated-orders.md): a source must lie within one stretch of recording. Refusals carry the terms too.

**Test.** `TestASourceIsJudgedByTheOrdersInForceWhenItCame`, and a planted fault in the simulation.
