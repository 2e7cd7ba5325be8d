# A leader whose link is full keeps the lead

Found by a model-run check of clients' histories. It is still open, and `21d8135` has it too.

## How it showed

The leader's link was held to a little under its traffic for 40 s, with two healthy nodes beside it. 23 of 80 uploads were listed, and the rest were gaps. With that node cut off altogether, all were listed.
Nothing was lost or answered wrongly.

## The cause

Its heartbeats come late, but they come, so no follower stands. A leader compares its disk with its peers', and not its link.

## The fix

None yet. Counting the wait for a commit as a slow write was worked through on paper, and has three faults:

- A handover needs a round trip within 0.4 s, which that link cannot make. The leader would have to step down instead, and leave its open commands in doubt.
- Once it only follows, its link is no longer full, so it would be given the lead back within seconds. It needs a memory of minutes.
- [The largest command on a slow link](large-command-causes-elections.md) looks the same, and would depose each leader in turn.

Until then, stop such a node.

## Test

`TestScriptALeaderWhoseLinkIsFullHandsOver`, in `internal/raft/sim`, is marked as failing.
