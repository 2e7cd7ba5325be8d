# Timestamp repair moves time, and drops no frame

## The problem

The clock inside the segmenter judged what had caused each jump. When it guessed wrong, sound landed on time that was used and was dropped, up to eight frames with no word.
Eight known bugs were of this family, and each fix had added a case: one function had 59 branches. Nothing counted frames, so a loss showed only if a test looked for it.

## The options

| Design | Streams that lose frames | Lasting loss of sync | More discontinuities than jumps | Existing tests that fail |
|---|---|---|---|---|
| The old judge, on 1,200 streams | 10 | 0 | 2 | |
| [Four rules in 65 lines](repair-moves-time.four-rules.patch), as ffmpeg does it, on those | 0 | 0 | 73 | 15 |
| The old judge, with offsets that rise in place of drops | Not built. It was the fallback | | | |
| **Eight rules in a stage of their own** | See below | | | None |

The four rules lost because every rise of an offset became a discontinuity, and because a track that jumps alone, or whose pause hides a step, needs a little evidence.

## What was built

`internal/ingest/repair` takes frames and gives the same frames back. Its first file has the table of rules. Three ideas carry it.

1. **An offset only rises to avoid used time, and the other track follows.** So a wrong guess costs a pause.
2. **A clock has a number apart from its offset.** The segmenter makes a discontinuity when the number changes, and not when an offset rises. That is what removed the 73.
   The price is that listed timestamps can be later than the sender's by a constant, until the next break.
3. **The segmenter says how far it has filled silence.** That is the only thing that flows back into the stage.

## Figures

Real x264 and x265 video, with sound in messages of 1 to 16 frames, from 0.3 s ahead to 0.5 s late. [The generator](repair-moves-time.compare.patch) ran with `SEED=78 N=400`, after the last change. The rules were fitted to seed 1.
Each cell is `0855db6f`, then the new stage. "Pictures out of sync" are over 100 ms from their sound, in all 400 streams. A loss of sync lasts if it is over 40 ms from the keyframe 2 s after the fault.

| 400 streams each, with | Streams that lose frames | Frames lost | Pictures out of sync | Lasting | Extra discontinuities |
|---|---|---|---|---|---|
| A pause or mute, and clumps | 1; 0 | 2; 0 | 0; 0 | 0; 1 | 0; 0 |
| One stray timestamp | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| A relay's stall | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| One jump | 0; 0 | 0; 0 | 143; 143 | 0; 0 | 0; 0 |
| A switch of feeds, half of them between keyframes | 105; 105 | 5,368; 5,343 | 44; 44 | 0; 0 | 0; 0 |
| One track that leaves its clock for up to 4 s | 55; 0 | 2,769; 0 | 7,644; 8,717 | 0; 0 | 0; 0 |
| A jump, and a pause or mute | 1; 1 | 1; 1 | 184; 143 | 0; 0 | 2; 2 |
| A jump within 0.7 s of the end of one | 5; 0 | 436; 0 | 543; 675 | 2; 1 | 1; 2 |
| A jump in the first second | 0; 0 | 0; 0 | 204; 204 | 0; 0 | 0; 0 |
| Three jumps in a second | 12; 0 | 415; 0 | 1,003; 1,588 | 0; 0 | 0; 1 |
| Uploads with a stray | 1; 0 | 17; 0 | 22; 60 | 0; 0 | 0; 0 |
| Uploads with a jump | 0; 0 | 0; 0 | 170; 170 | 0; 0 | 0; 0 |
| Uploads with a jump, and a pause or mute | 1; 1 | 1; 1 | 242; 250 | 0; 0 | 1; 1 |

The one picture that both lose after a jump in a pause is in its segment. It and two other B-frames came too late, and are shown at one moment.
What a switch still loses is pictures before the new feed's first keyframe, which cannot be decoded. They are now named.
Sound that used to be dropped is now played out of sync for a moment, so that column rose. Two streams of 5,200 stay out of sync too long, as two others did before.
Twenty files of odd encoders gave the same segments, frames and picture times as before.

### What each change gained

On seed 1, with 100 streams of each kind. Each row adds to the one before.

| Change | Gain |
|---|---|
| The first version | No frame lost. But 16 stalls were out of sync, and six tests lost sync or had a discontinuity too many |
| Strays are mended before either track waits for the other | Stalls out of sync: 16 to 0 |
| A step that takes back the track's own leap keeps its clock | Detours: 2,886 pictures out of sync to 2,484 |
| A track that is several breaks behind follows each; a hole hides a break only if it was shorter than its pause | Three jumps: 1,520 to 702. At the end of a pause: 289 to 135 |
| Strays are looked for again on the other track's clock | Three jumps: 702 to 447, and none lasting |

## Late sound

Sound that comes 4 s late finds silence in its place. It is played from where that ends, and the picture is then held for as long. So the stream gets 3.7 s longer, and viewers are that much further behind.

I first forgot that the interleaver learns a lag from frames that come behind, and raised frames are not behind. Sound that was 4 s late every 20 s then added 107 s to ten minutes, more than a stream may run ahead.
Now the lateness is added to the lag. It adds 3.7 s in all, and 8.5 s if it comes so seldom that it is forgotten.

Late pictures are still shown all at once. Moving them would lengthen the stream at every pause of an encoder with lookahead, which keeps up to 64 frames.

## What a second tester found

A model-run test decoded what viewers got of numbered pictures.

| Find | Cause | Fix |
|---|---|---|
| After late sound, B-frames were out of order, and one or two were not shown | The backlog of sound came at once, was moved seconds ahead, and made the video seem to have paused among its B-frames | The interleaver allows for what the video has yet to follow |
| With the tracks on different clocks, late sound stayed ahead for good | Only offsets on one clock converged | The video follows what lateness has added, on any clock |
| Timestamps that stood still for a second had their pictures shown at once | An interval of 0 raised no doubt | It is a step, and is mended like a stray |
| A stream whose sound ended first had segments without sound | The sound was taken to be behind | A stream's end is filled with silence |

## Counting

The segmenter counts each frame in, out, or dropped for a named cause. What a flush leaves over is named as a bug, and every test of the package demands that there is none. Counting found two more losses:

- Up to 0.5 s of sound after the last picture, if a stream broke off just after a cut. It now gets a segment, with the picture held.
- Pictures after a first keyframe whose timestamp had strayed forward. They were taken for frames that lead an open GOP. Their order count now decides.

Drops are kept apart from troubles, since a channel that sends SCTE-35 is not degraded.

## Wrong guesses

- The first idea was to believe a file's last stamp. That makes one stray timestamp at the end of an upload cost a discontinuity, and strays are commoner than a pause before the very last picture. It is believed only for slides.
- The stage is no smaller than what it replaced: 1,000 lines for 836. Finding strays and following B-frames were most of it, and stay.

## Tests

`TestRules` and a property test in `internal/ingest/repair`. `TestNoFaultOfTimingDropsAFrame` and `TestEveryFrameThatIsNotPlayedHasANamedCause` in `internal/ingest/segmenter`, where every property test also passed 600 streams, and 5,000 before the last fixes.

That package's tests took 77 s on one core, and now take 25 s with more of them. Each film is encoded once, a segment's chunks are scanned once in place of once for each chunk, and the checks that run for every frame no longer call `require` unless they fail.
