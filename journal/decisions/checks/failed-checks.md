# Listing what has failed a check

## One finding with no record

A run with far workers on an overloaded machine once reported a wrong output that had met a check and was listed. Its record was lost.
Reading the scheduler, and a random test with delayed links, found two ways for that to happen.

| Way | Seen in | Fix |
|---|---|---|
| A differing result came after the segment's outputs were chosen, but before they were lodged, copied and committed. It convicted the cheat and did not stop the listing | The random test, at seed 65 of 150 | The gateway asks the scheduler again just before each commit, and the scheduler takes the segment back |
| A referee's result that crossed its cancel was thrown away. That happens when a hedge is sampled and the first copy, which was not, then comes in | Reading. The random test missed it in 150 seeds, so it has a test of its own | It is compared like any other, and is the verdict |

The second fits the finding: it needs a hedge, and so a slow or far worker. The first is one that the audit excuses as `check_late`.
There is a third explanation, in the audit itself, which takes a result to have arrived 500 ms after it was sent. An overloaded gateway can read later than that.
That margin is unchanged, since a false alarm is better than a wider excuse. Which of these it was cannot be known now.

The guess had been that the scheduler accepts an output while its check is still owed. It never did so in the random test, which catches a build that does at its first seed.
It does not wait for a hedge that it has cancelled, or a frozen worker would hold every segment for 4 s.

## Colluders at a second gateway

Every job of a resent segment runs twice. But two colluders can hold both copies, and give the very bytes that the first gateway had seen fail.

| Option | Why not |
|---|---|
| Referees make every resent segment | A gateway's death resends a segment of each of its 600 channels, and referees are sized for under 1% of the jobs |
| Referees make those that the first gateway had opened | Every slow or whole segment is opened, and so is any whose answer was lost in an election |
| Gateways remember the bytes in each verdict | A verdict takes two runs, and a gateway that dies may never ask for one |
| **The gateway tells the playlist group of a difference** | Chosen. It costs one command for each dispute |

The group then refuses another gateway's listing unless referees made all of it. It does not record which rendition, since this is rare.
A gateway that dies or is cut off before that commit takes its knowledge with it, just as if the result had never come.

## Two gateways that both fail

A gateway that was taken over, and whose rival then died, waited out the 6 s and made a gap. It had good outputs, which only lacked their checks.
Taking a segment back, which the late receipt needed anyway, now serves for all three cases: the outputs in hand are checked to the standard that the group asks for.

Two faults of the same kind showed in overload, where a slow gateway wakes while its rival is at work.

- Its old request took the position back and bought it again. A request is now dated on the segment's own timeline, by the media that it began with, and never takes over from a later one.
- A gateway that took over too late to make anything listed a gap at 4.3 s, though the first had outputs. Only the deadline now makes a gap of a position that two gateways have held.

## A test that did not bite

The first test with colluders passed without the fix. Its referee went on to rule on the dead gateway's dispute, so one colluder was banned before the resend.
