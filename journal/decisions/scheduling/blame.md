# Whose failure it is

## The problem

A worker that called a source damaged was blamed only if another then made the rendition. Any other failure of its engine counted at once. But the line between the two is
a pattern on ffmpeg's log. One stream with B-frames and no composition offsets made ffmpeg abort, which matched nothing. Its four renditions shared a process, so that was four failures, and
three set a worker aside. Each was then retried on other workers. Looped for 20 s, it cost a healthy channel 7 of 10 top renditions.

## Options

- **Teach the pattern about aborts.** It mends this stream, and leaves the next way to make ffmpeg fail.
- **Blame when another worker makes the same rendition.** A source that breaks only its top rendition takes the rest of its process down too. Those then succeed elsewhere, and the first worker still has three failures.
- **Blame only if the whole segment is then made, and once for each segment.** Taken. It needs no knowledge of why an engine failed.

A worker whose own engine is broken is still set aside, after three segments. After two workers fail a job, a referee has the last word, whichever cause they gave.

## A late "full"

A refusal for lack of room counted as a failure if it was read more than 230 ms after the task left, though the delay can be the gateway's or the link's. I looked for a test by order
instead of by time: an honest worker says "full" before any message that shows it has seen the task. A liar can simply not show that, so it proves nothing. The limit of 16 empty offers
between deliveries already stops a liar, and the time limit went with nothing in its place.

## The rules of ejection

At three failures a worker is ejected, for 1 s and then twice as long each time, up to a minute. It is then on trial: it gets one attempt at a time,
and only checks while others have room, until one succeeds. Four successes cancel a failure. Eight failures among one operator's workers put them all on trial.
A failure of its engine counts only if other workers then make every rendition of that segment, so a bad source harms no worker.
Lateness counts only if another worker delivers the job first. A job that the gateway or the sender held up for 2 s does not count.
