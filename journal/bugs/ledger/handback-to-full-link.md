# A leader hands its groups to a follower whose link is full

Found by a model-run test that tried to break [the handover from a full link](leader-on-a-full-link.md). It is older than that.

## How it showed

Another program filled the first node's uplink, with a queue of 0.25 to 0.45 s. The other two nodes won up to 26 elections in 150 s. Reads waited up to 1.4 s, and there was no gap or wrong answer.
Twice in about 12 runs on a very busy machine, groups also had no leader for 5 to 9 s after such a node stopped leading. That did not repeat at will.

## The cause

From the logs and from reading: only a leader times its link, so a node that does not lead for long is never found full. It is first in order, so it is handed the groups. Its call for votes comes late, and deposes the leader without winning.
The pause after a failed handover belongs to one leadership, so the next leader tries again.

## The fix

Hellos now echo each other's ticks, so every node knows its round trip to each peer. A peer whose last two were 250 ms or more is not handed a group for 10 s.
If every peer seems that far, the trouble is the leader's own link, and the rule does not apply.

The first idea was to keep the pause after a failed handover across leaderships, and lengthen it. That was not built: each node would have to fail once to learn it,
and one lost packet would keep the first member out for minutes.

## Test

`TestScriptGroupsAreNotHandedAgainAndAgainToAFollowerWhoseLinkIsFull`, in `internal/raft/sim`, had about an election a second with a queue of 0.38 s. It now has none in a minute,
with six queues from 0.25 to 0.6 s, and the groups go back within 15 s of the link coming free.
