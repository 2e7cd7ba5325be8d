# Clips were refused, lost their sync, or had pictures out of order

**Found by** testers, who sent streams from public bug reports and played the clips.

| How it showed | Cause |
|---|---|
| AAC with checksums: 422 | The MP4 read ADTS with a library that is stricter than ingest |
| Over 50 slices in a picture: 422 | The same, for Annex B |
| An encoder with 44.1 kHz came back with no sound: 422 | Ingest's silence is stereo at 48 kHz, and counted as a change of format |
| The sound was 315, 472 and 754 ms early after three reconnects | A hole was covered by giving one frame a longer duration. Browsers play frames back to back |
| A keyframe was shown after the picture that follows it | Where B-frames followed a segment with none, decoding times were moved later, and display times with them |
| A recording with only HEVC: 422. The seeded test found this | Only H.264 was written |

**Cure.** Ingest and the MP4 share one reader of ADTS, one maker of silence (`media/aac`) and one splitter of frames. Times are laid out once, when all frames are known.

- No display time moves. The pictures *before* a conflict are decoded earlier.
- Ingest's silence counts as a hole, whatever its format, so recordings that are already stored get their clips too. Holes are filled in the format of the real sound.
- Sound that runs on is left alone until it is 45 ms from its timestamps. To fill at half a frame would put a click into every jittery stream. Sound that overlaps by more is cut.

To have ingest make its silence in the format on air was the first idea. It needs that format in the ledger, and mends no stored recording.

**Test.** `TestWhateverIsCutMakesAnMP4WithEveryFrameOnTime` cuts four broadcasts for each of 120 seeds, with pauses, mutes, jumps, wraps and these quirks. Each picture must be at its exact time, and each sound within half a frame. 119 seeds failed before. Three tests in `media/mp4` have ffmpeg read the file.

**Cost.** None in speed or format.

**What stays.** A real change of sample rate, channels or video codec is still refused by name. One track would need several sample descriptions, which the library that writes the file does not have.
