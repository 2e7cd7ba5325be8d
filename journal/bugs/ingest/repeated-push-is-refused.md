# The repeat of a listed segment was refused for funds

**Found by** two testers. Once the account was low, 16 of 30 repeats got `no-funds`. One got `over-limit` after a cap was lowered. A sender takes that for a segment with no position.

**Cause.** Funds and caps were judged before the position was looked at.

**Fix.** Before either refusal the gateway asks the group what became of that source. A decided one gets its answer again, and one that another gateway works on gets `unavailable`. A repeat that is still arriving is read to its end first.

Opening the position first would use it up for a segment that is then refused. Reading the playlist would miss a listing that waits behind an undecided one. So there is a command that changes nothing, `LookUp`.

A full gateway still says `overloaded` without looking. That says only "ask another", and must cost the ledger nothing.

**Test.** `TestARepeatOfAListedSegmentIsNotRefusedForFundsOrCaps`.

**Cost.** One command for each such refusal: about five for a segment of a dry account, where a listed one takes two. It works from version 7 on.
