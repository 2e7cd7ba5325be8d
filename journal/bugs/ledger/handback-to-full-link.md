# A leader hands its groups to a follower whose link is full

Found by a model-run test that tried to break [the handover from a full link](leader-on-a-full-link.md). It is still open, and is older than that.

## How it showed

Another program filled the first node's uplink, with a queue of 0.25 to 0.45 s. The other two nodes won up to 26 elections in 150 s. Reads waited up to 1.4 s, and there was no gap or wrong answer.
Twice in about 12 runs on a very busy machine, groups also had no leader for 5 to 9 s after such a node stopped leading. That did not repeat at will.

## The cause

From the logs and from reading: only a leader times its link, so a node that does not lead for long is never found full. It is first in order, so it is handed the groups. Its call for votes comes late, and deposes the leader without winning.
The pause after a failed handover belongs to one leadership, so the next leader tries again.

## The fix

None has been tried. A node could keep that pause across its leaderships, and lengthen it.

## Test

`TestScriptGroupsAreNotHandedAgainAndAgainToAFollowerWhoseLinkIsFull`, in `internal/raft/sim`, is marked as failing. With a queue of 0.38 s it has about an election a second. From 0.45 s the groups come to rest.
