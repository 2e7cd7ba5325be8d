# A narrow link in the other zone made gaps at healthy gateways

An outside test found it, in two runs of two: 129 and 184 gaps of 1,320, where `1dcd928f` had none. The only gateway of the other zone had no channel, and its link fell to 12 Mbit/s.

A copy goes first to another zone, whatever its link. So every copy needed a second request, which [the one budget](../../decisions/gateways/one-budget.md) pays for, and late segments do not refill that. Each copy then waited for 6 s at a peer that showed life.

If every peer in a better zone has asked to be spared, and the copy is 200 ms late, it now goes to one that has bandwidth, with no budget. The peers' own word is no suspicion.

| Option | Why not |
|---|---|
| Pass over a full zone from the start | A link that is called full often still carries its copies, and they would all lose their zone |
| No budget whenever the late peer has asked to be spared | When most links are full, that brings back the repeats that the budget cured |

It costs those segments 200 ms, and their second zone until a repair.

Test: `TestAFullLinkInTheOtherZoneHoldsUpNoCopyHoweverLongItLasts`.
