# One higher qpmin for all renditions harms the picture

Not built. Replaced by [fewer-bytes](fewer-bytes.md).

**The problem.** A screencast spends half of its bitrate at 54 to 57 dB. The aim is a third of those bytes, at 53 dB or more, with no other picture worse.

`BenchmarkPicture` on ffmpeg 9.0.2, one run each. Each cell has the screencast's PSNR, and its share of the rendition's bitrate.

| `qpmin` | 720p | 480p | 360p | 240p |
|---|---|---|---|---|
| 11, as it is | 56.8, 59% | 56.2, 51% | 55.7, 58% | 54.0, 47% |
| 12 | 56.4, 49% | 55.8, 41% | 55.2, 46% | **53.6, 38%** |
| 14 | 55.2, 30% | 54.6, 27% | 54.1, 30% | 52.5, 26% |
| 16 | 54.4, 24% | **53.5, 21%** | **53.0, 24%** | 51.5, 21% |
| 18 | **53.3, 16%** | 52.2, 16% | 51.4, 19% | 49.9, 18% |

At 18, the bird, the box, the cup and a cartoon moved by 0.13 dB at most. But the fixed camera's SSIM against plain fell from −0.48 to −0.86, and at 240p from −0.27 to −0.98.

**What to try.** The bold settings, by the rendition's size, which leave a little over a third of the bytes. A fixed camera probably needs its keyframe exempt. The screencast's keyframe share was 11 and the street's 15, too close to tell them apart by.

**Grouping audio frames** may need no change of recipe. A rendition copies its source's audio packets, so the segmenter could group them, and workers of any release would follow. That is from reading the code, and was not tried.
