# Uploads vanished, or had late gaps, after the ledger was back

[An earlier entry](held-uploads.md) said that the remaining late gaps had no fix. I set each beside the faults and its sender's tries, in the outside checker's two scenarios. Three causes had one.
All figures are single runs on two cores of a machine whose load was 90 to 260.

## Three causes

| Cause | Fix |
|---|---|
| A gateway that answered `connect to another gateway` forgot the file. ffmpeg reads no answer, and stays. Nearly all uploads with no position at all were of such a sender. The checker has no rule for those | The gateway keeps six files of a channel for 20 s, and offers them once it can serve. Such a *leftover* never begins a broadcast, and joins none that began after it came |
| A cut-off owner reports only its newest file. The positions before it became gaps at that file's deadline, and held its listing back for over 3 s | The next owner can never list them, so it makes their gaps with its first segment |
| A file overtook the one before it at a gateway that had just woken, which then got 410. The likely cause is that the old one's connection was still waiting to be accepted | For 6 s after a file that was read late, a new one waits for its predecessor until it is 2 s old, and not for 0.3 s |

Each run of outages has about 1,010 uploads. The two figures are for two seeds.

| Build | Not listed | In no position | Late gaps | Uploads' gaps that reads lacked for over 1 s | The longest, in s |
|---|---|---|---|---|---|
| Before | 127; 220 | 21; 39 | 16; 31 | 3; 11 | 1.5; 2.8 |
| The first fix | 97; 124 | 4; 0 | 20; 49 | 4; 19 | 2.2; 4.6 |
| And the second | 108; 117 | 3; 4 | 12; 26 | 3; 2 | 1.3; 1.6 |
| Again, with notes that leave as soon as a group is back | 116; 121 | 0; 4 | 14; 28 | 2; 8 | 2.5; 1.4 |
| And the third, on one seed | 111 | 2 | 18 | 4 | 2.0 |

The first fix alone made more gaps late, since a file that vanishes has no gap to be late. **The count of late gaps has hardly moved.**

The starved scenario shows no gain. It had 43 and 35 late gaps before, 78 and 18 with two fixes, and 110 with all three. It refused 1 and 4 uploads that came in their turn before, then 0 and 4, and then 1.
So only its test shows that the third fix helps. It costs up to 1.7 s when the missing file never comes.

## A leftover must not wait for its own gateway

At first a leftover was offered only when its gateway had recovered. At one that reached its peers but not the ledger, the gaps came up to 17.5 s after ingest. It now goes to a peer at once. The figures above are from before that.

## What stays

| Case | Why |
|---|---|
| No living gateway ever had the file | Its gap can come only with the next file |
| A read is answered when the ledger returns, before the gateway with the file has been heard. Most of these last under 1 s | The leader could hold reads for a while. That would satisfy the rule, show no gap sooner, and delay every other channel |
| A position with no file lies between two that have one | The group's `Skip` takes all positions before a point. It would need a command that spares those with a file |
| A sender gives a file only to a cut-off gateway, and the next to another | The owner cannot tell that from an encoder that skipped a file, so there is a discontinuity and no gap |

## Wrong guesses

I first blamed the wait for funds, which comes before a position is opened. The logs showed later positions decided while the playlist stood still.

I then had the old owner [report every file](every-note.patch), and dropped that unmeasured. Its reports are refused once another gateway has taken over, which is when they are needed.

## Tests

`leftover_test.go` and `held_test.go` in `internal/ingest`, and `TestUploadsThatACutOffGatewayRefusedAreListedOrGapsBeforeItIsBack`.
The simulation had excused every file whose gateway was cut off. It now does so only if the sender moved. The old code fails that in 1 of 2,500 seeds, and the new in none of 10,000.
