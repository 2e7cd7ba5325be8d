# A test of takeovers froze its gateway too soon

**Found by** a full run, in which `TestGatewayThatWasTakenOverListsNothingUnchecked` got a gap. It then failed once in 240 runs on two cores, and about once in 15 on one. `1dcd928f` failed 7 of 180 on one.

**Cause.** The test froze the first gateway as soon as any rendition had reached a worker's engine. In all 29 failures that were looked at, only one or two had, as many as that gateway had checks. So its own attempt had not, and it woke with no outputs to list. The test waits for that listing's refusal before it lets the second gateway's work go on, and so held that for all of the 6 s.

**Not traced:** why the woken gateway's attempt never ends. It has lost the position by then, so nothing depends on it.

**Fix.** The test waits until as many renditions are held as the ladder has. No assertion changed. It passed 640 runs of 640 on one core.

**A wrong guess.** I first suspected that day's changes to the scheduler.
