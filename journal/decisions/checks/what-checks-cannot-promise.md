# Where checks fall short of the brief, and why that stays

Each has a marked test, which asserts what the brief says.

## Shown parts can fail a later check

[Four other designs were tried](no-reruns.md).

## With no referee, a cheat gets work over 10 s after its check

Two receipts that differ do not say who lied. For every run in which one worker cheats, there is another with the same messages in which its rival does. Only a third run on a trusted machine tells them apart, and a gateway decodes no video.
So with no referee, a rule that stops the cheat stops its rival too. A sender can then stop any two honest workers with a damaged source, and a cheat each of its checkers, for as long as the referee is away. A cap on that lets the next cheat go on.
Meanwhile every job of both is checked. So "caught" means a referee's finding.

An outside check counted 17 bans as late from the check, and none from the finding. I did not have its records, so I could not confirm that a referee was away in each.

`TestACheatGetsNoWorkTenSecondsAfterItsCheckThoughNoRefereeIsThere`

## Bytes that failed at a cut-off gateway can be listed at another

The second gateway sees the same messages whether the first saw a check fail or simply died. It checks every job of the resent segment, so it takes two colluders who are both drawn.
The only rule that stops those has referees make every resent segment. One gateway's death at Kestrel's size resends 2,400 jobs at once, and referees are sized for about 120 a second.
So most of 600 channels would have a gap at each death, and all of them whenever no referee is connected. That was not built.

It is narrower now. When the first gateway's dispute is heard, the verdict [withdraws those bytes on any channel](../../bugs/checks/plain-channels-keep-refuted-video.md).

`TestBytesThatFailedAtAGatewayWhichReachesNobodyAreNotListedAtAnother`

## Of two workers that fill the docket and swap roles, one goes free

It was proposed to keep one dispute against each of a pair. The docket does that already: each difference accuses both. But the second worker was right in all those that are kept.
Its one offence looks like the others until a referee runs it, so a bounded docket can drop it, [whatever the rule](../../bugs/checks/full-docket-frees-second-cheat.md). Nothing wrong is listed.

`TestTwoWorkersThatFillTheDocketAndSwapPartsAreBothHeard`

A cheat on a damaged source goes free too. Honest runs differ there, so a conviction would sometimes be of an honest worker.
