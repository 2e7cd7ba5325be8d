# Votes split again and again

Found when `TestLosingTheLeaderLosesNothing/paused` failed in one of two full runs of the same commit. Alone, it failed 2 of 255 times.

## How it showed

A leader was cut off, and the other two nodes took 2.96 s to elect one. That is past a gateway's 2.5 s, so its calls and its viewers' blocked reloads failed. A quarter of the failovers took over a second.

## The cause

After a split vote, both candidates start their timers together, and each drew one of only four ticks. So one in four split votes split again.
The first split came from both followers taking themselves for the heir, as they do for a moment after a start, or when they cannot hear each other.

[An earlier look](../tests-and-docs/eased-tests.md) had seen this, taken it for the way of Raft, and let the tests' helper try again. That hid it from the calls that the helper makes, and not from the blocked read.

## The fix

Members stand in turn, 75 ms apart, so no two share a tick. Two candidates can still cross on a path that takes longer than that, and each round then sets them 75 ms further apart.

| Option | Verdict |
|---|---|
| Draw from 16 ticks, as the Raft paper would | One in 16 still splits again, and each round is 200 ms longer |
| Stand in the order of the members | By thought: a first member whose disk is too slow to win would start each round, and its late request would reset the others' timers |
| That order, moved on by one with each term | Chosen |

## Tests

`TestScriptAVoteThatHasSplitDoesNotSplitAgain` makes 60 such elections. Before the fix some took three terms or more. The playlist link's tests no longer try a call again.

## Cost

An election that the heir wins is as fast as before. Where only the last in turn can win, a round takes up to 0.65 s with three nodes and 0.8 s with five. It took up to 0.55 s.
