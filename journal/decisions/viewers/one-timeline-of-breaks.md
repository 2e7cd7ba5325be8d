# One timeline in the playlist group decides every ad break

**The problem.** Three places each judged a break. The segmenter dropped repeats by their distance, the gateway kept the first start and end that it found, and the group paired whatever came in listings. Outside tests found thirteen ways to lose a break, split it, cut it short or leave it open. Each was an edge, sent once, that a gap, a switch or another edge could take.

## The design

- **A sender repeats, and judges nothing.** Each source ends with the encoder's last 16 sections, each with an id and its time from that source's start. So any one segment that gets through makes up for all that were lost, a standby's first segment says what it has seen, and a splice that is announced ahead reaches the group with the file that had it. The gateway passes on only those that the group has not heard, or that are not due yet.
- **The group keeps a state, and not edges.** `adbreaks.Timeline` has the break that should be under way and the one that playlists have open. A listing must carry the difference. A gap changes the first and not the second, so it needs no rule.
- **A `Decide` stands only with the cues that are due.** The answer to a `Lease` predicts them. If the prediction was wrong, the `Decide` gets `ErrOtherCues` with the right ones, and the gateway seals again. Slates already worked so.
- **Items follow the same rule.** An encoder's item whose segment is a gap or lacks a rung is handed to the group, and waits like a post.

## Options

All were weighed by reading, and only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| Who filters? | Seal every mark, and let the group leave repeats out of playlists | A viewer who joins in mid-break cannot tell a repeat that was left out from a start that a cache took. Released players read seals, and would raise every repeat |
| | Tell the group of marks in an `Open`, and wait for its answer | It is a second commit for every segment with a mark, and still needs a rule for a prediction that has gone stale |
| | **Refuse the `Decide`** | It costs only when the prediction is wrong: an immediate splice, one announced under 2 to 4 s ahead, or a fault |
| Segments are decided out of order. What does a later one assume? | Wait for the earlier ones | A listing that waits dies with its gateway, and its tries fill the log |
| | Seal no edge while an earlier edge is undecided | Seals would be exact. But an upload of 6 s with a break of 4 s would end late with no fault at all |
| | **That they will be listed** | With no fault it is exact. If the start's segment then becomes a gap, an end can be sealed that has no start. `cues.Closes` is the one rule by which the group and `verify` ignore that |
| How does a gap pass marks on? | The courier gives them back to the segmenter | It cannot know whether a refused segment was listed, and the publisher would need the same code |
| | The upload log carries waiting marks | It mends only uploads |
| | **Repeat them** | One mechanism for gaps, refusals, outages, switches and hand-overs |
| What times a break? | The group's clock, as before | A stall of 22 s, followed by all its video, cut a break of 16 s to 2 s |
| | **The video's length, and signed dates only across a discontinuity** | Timestamps say what a stream is |

## Rules that were a judgement

- A break whose whole time was a gap is left out. Listing it later would put ads over the programme. A posted break has no time of its own, so it is always listed whole.
- An end with an event that was never started ends the encoder's open break, since many encoders number each message. The end of an event that is known and over ends nothing.
- Nesting goes by the type of segmentation. Two `splice_insert`s do not nest: the second ends the first, as the manual had it.
- A new encoder that is no standby drops what its predecessor announced. It may have another programme.
- A playlist that ends within a break gets a last tag with no proof of its own. All that it says follows from the start and the last segment, so `verify` checks it. It cannot require it, since exports of version 8 lack it.

## What it costs

| | |
|---|---|
| A `Lease` and a `Decide` of a channel that has had no break | 47 ns more, and no memory |
| The same within a break | 0.7 µs and 352 bytes |
| A source, once its encoder has sent SCTE-35 | About 70 bytes for each of up to 16 marks. Only new ones and those that are ahead reach the log |
| A listing that is sealed again | One more copy of its proof, or of its renditions if it has items, and one more commit. That was not timed |
| How often, in stories with no fault, a post every 2 s and a fifth of segments overtaken | 26 of 282 listings with a break's edge, and 120 of 1,449 others. A channel with no cues never has one |
| An encoder's item in a listing that lacks a rung | It loses its timestamp, so that every rung has it |

## The seeded test

`TestEachCueIsListedOnceAndEachBreakEndsOnTime` plays real segmenters, the gateway's choice of cues and a group, and holds each listing against what the programme meant. Its 40 stories catch all 19 faults of `cuefaults_test.go`, each in 1 to 40 of them. 2,000 pass. The first 400 had 20 failures, though every outside test passed by then. They and later ones showed these wrong guesses:

| I had thought | But |
|---|---|
| A mark should be timed anew by each source that repeats it | A few ms then move it from an undecided segment to one that is sealed without it. It moves only by over 100 ms |
| Marks are heard in the order in which they were sent | Two senders' segments are decided in any order, and a gap's marks come late. The time of sending decides which corrects which |
| A posted break should wait if any later segment has an edge | That edge is usually its own planned end |
| The first segment after an absence has the date that tells its length | It can be a gap |
| A gap that is shown had the nominal length | A switch makes short ones |
| A source's timestamps are its encoder's | A wrap or a repair moves them. That had moved items too |

A tester then found four more. One section can end a break and start a deeper one, so it is up to three marks. A standby's video overlaps the primary's, so its copies of marks are up to 3 s later, and are given the times of those that they copy. A long break's start can be sent again over two minutes after its time. A break of version 8 has no known depth, date or earlier events. My first cure for the standby also made a second end with one event of its own a repeat of the first, which the same tester caught.

A review then found the test weaker than the one that it had replaced. A playlist's end excused every cue so far, and no story had an election, a reconnect window or a listing of sound alone. Now each story has elections, and is played with no window and with one of a minute. An end excuses only what came too late for the last listing that could have had it, and may not come within the window.

In 1,000 seeds, played both ways, that showed no fault of the product. With no window, 766 ends excused 1,132 of 80,866 posted items, and 486 of those were missing. With one, 10 ends excused 8, and 5 were missing. My first rule failed for seed 650: an encoder's item reached the group 38 ms after the playlist's last segment was sealed with items, while the one before that was undecided. Items keep their order, so that one could not have it, and it counts as waiting.

## What is left

- A recording that loses the segment with a break's end has none. So does a break that is open at a restore.
- An item is missing from a rendition that is withdrawn, or missing for over 30 s. One in video that a switch shows twice is listed twice. `lostitems_test.go` shows all three.
- An encoder's items are lost with a segment that is refused for room or funds, with an upload that never gets a position, and in an outage of over a minute. An uploader's item that is dated past its file's end is lost if its gateway stops just then. These have no test, since the stories only stand in for the parts of a gateway that lose them.
- `verify` cannot require an encoder's own end after an absence of over 10 s, since version 8 could have forgotten the break by then.

## Versions

A source also has its due starts and ends in the old form, for a network at version 8 (`segmenter/v8_marks.go`). A gateway seals those itself until the group's answer says `plans_breaks`. The group converts its open break and its posts with the first batch of version 9. An earlier publisher's starts and ends become marks at the gateway.

`verify` now requires a planned end that has the open break's event and length. Version 8 could leave such an end out, if a break of the same event and length began one segment before the last one's planned end. `verify` fails that recording.
