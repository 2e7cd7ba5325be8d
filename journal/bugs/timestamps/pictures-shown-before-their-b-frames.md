# Three faults of timestamps, and how common their kinds were

Three marked tests each had one or two streams. I first generated 1,000 streams of each kind, live and as uploads, and found that two of the kinds were common where they apply.
The rules were fitted to one seed. This table is another, before and after.

| 1,000 streams each | Lose a picture | Show one twice | Out of sync after the next keyframe | An extra discontinuity |
|---|---|---|---|---|
| A leap in a pause's first 0.8 s, live | 45; 0 | 77; 0 | 0; 0 | 131; 48 |
| The same, uploaded | 84; 0 | 62; 0 | 0; 0 | 131; 48 |
| A step back near a pause's end, live | 2; 0 | 20; 7 | 53; 9 | 3; 3 |
| The same, uploaded | 0; 0 | 0; 0 | 62; 10 | 0; 0 |
| A mute among clumps, live | 0; 0 | 0; 0 | 1; 0 | 0; 0 |
| The same, uploaded | 0; 0 | 0; 0 | 1; 0 | 35; 35 |

No stream is out of sync at its end. In the ones that I traced, a pause hides a step back of its own length, so the video's timestamps show nothing until the sound comes to the step.
[The wider generator](../../decisions/ingest/repair-moves-time.compare.patch), with `SEED=91 N=400`, got worse in no cell. Its streams that are out of sync for too long fell from 6 to 3 of 5,200.

## A picture was shown before its B-frames had come

A worker gives a source's times to its pictures in the decoder's order. So a B-frame that comes after the picture which it precedes takes that picture's place in the lead-in, and the picture is shown twice. The count of frames cannot see this.

| Change | Gain by itself, on the fitted seed |
|---|---|
| Pictures that were shown too early are shown again with their B-frame (`showAgainAfter`) | Streams that lose one: 126 of 2,000 to 0. They show one twice instead |
| A leap puts off every picture that awaits a B-frame. It had waited for 0.5 s of sound to prove the pause | Twice: 180 to 0. Extra discontinuities: 273 to 103 |

The second would have been enough for leaps. The first stays, because it also cures a loss that nobody had found: an upload that ends among B-frames lost one of them.

## A pause hid a step back

| Change | Gain, on the fitted seed |
|---|---|
| A step that is under half of its pause, and ends before the announced pictures, is a break | The marked stream, and no other of 1,000 |
| Every pause is noted as a hole. One whose step was under 0.2 s, but not 0, was not | Out of sync: 60 to 40 |
| The first rule holds for such short steps too | 40 to 5. Lost pictures: 2 to 0 |

The last broke a stream with 16 B-frames and sound in messages of 0.85 s, since each message looks like a pause. So the pause must be longer than one message.

## Silence took the place of sound that was only a little late

The lag of sound that comes in clumps is known only to within one message, and the allowance was 0.2 s. It is now one message, up to 0.5 s. Only a mute waits for it.

## Wild timestamps

A picture was held under "sound that has gone ahead", though that sound began seconds later. The fuzzer then found three more within seconds each: pictures that were put off could land on or before others, which mislaid one, and a held picture could be put off.
It then ran 97,000 inputs with no failure. Those inputs are in its corpus. One more was the test's fault: it did not know that a picture is rightly held under sound which an earlier segment brought.

## Tests

`unshown_test.go` and `FuzzTimestamps` in `internal/ingest/segmenter`.
