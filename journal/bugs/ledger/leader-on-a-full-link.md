# A leader whose link was full kept the lead

Found by a model-run check of clients' histories. `21d8135` has it too.

## How it showed

The leader's link was held to a little under its traffic for 40 s, with two healthy nodes beside it. 23 of 80 uploads were listed, and the rest were gaps. With that node cut off altogether, all were listed.
Nothing was lost or answered wrongly.

## The cause

Its heartbeats came late, but they came, so no follower stood. A leader compared its disk with its peers', and not its link.

## The fix

A leader times rounds of heartbeats, one after another. Its link is full when three or more in a row, over 5 s, each take half a second. It then says so to its peers, and all put it last among those that may lead.

The first idea was to count the wait for a commit as a slow write. That had three faults:

| Fault | What is done instead |
|---|---|
| A handover needs a round trip within 0.4 s, which that link cannot make | When the handover fails, the leader steps down, if the others make a majority and its successor has not been found full too |
| Once it only follows, its link is idle, so it would get the lead back within seconds | It is passed over for 5 minutes, and four times as long at each repeat |
| [The largest command on a slow link](large-command-causes-elections.md) looks the same | A round begins only when the last has ended, so one command holds up one or two. If all links are full, each node hands over once, and then the groups stay |

Saying that the node is not fit to lead would have needed no new field. But a leader whose disk hangs would then have had nobody to hand over to, for minutes.

The same fault on real processes now lists 36 of 36 uploads, from 12 s into it.

## Test

`TestScriptALeaderWhoseLinkIsFullHandsOver`, the scripts in `links_test.go`, and the seeds of `TestNarrowLinks`, all in `internal/raft/sim`.

## Cost

Each group has up to four more heartbeats a second, in packets that are sent anyway. A hello has one more byte.
Commands that are open when a leader steps down are in doubt, as in a crash. A link that stays too narrow is tried again after 5, 20 and 80 minutes and so on, at about 8 s of late commits each time.
A snapshot that fills the leader's link can cause a handover too.
