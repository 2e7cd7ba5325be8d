# What an upload's answer means, and telling a retry from a restart

## 200 came before the listing

An upload was answered when its segments were decided. A playlist shows a position only once all before it are decided, which after a fault can be
seconds later. The answer now waits for a read of the playlist that has the upload's last position.

That read settles a second doubt. A commit that times out may still take effect, and the retry of such an upload used to be listed again.
Now the playlist says what became of it. If the playlist cannot be read, the answer is 503, and a retry asks again and adds nothing.

A remainder under 1.5 s waits for the next upload, and its 200 cannot wait with it: an uploader that sends one at a time would never send the next.

| Option | Why not |
|---|---|
| Cut at the end of every upload | Uploads of 1 s would double the jobs, and those of 2.1 s would make slivers |
| Answer 202 | Clients that look for 200 would retry |
| 200, with a header that gives the remainder | Chosen |

## A late retry was listed

Any lower number counted as an encoder that had restarted, unless it was one of the last 8 uploads and had not been refused. The memory of those went with
the broadcast, which is just when retries come. With ffmpeg's segments sent to a running network as 0, 2, 1, 3, all four were listed. Now 1 gets 410.

| How to tell them apart | Why not |
|---|---|
| Never go back | A restarted ffmpeg counts from 0, and would be refused until it had caught up |
| Timestamps | A restart of the same file fits the timeline as well as a retry does, and some uploaders start each segment at zero |
| Number and hash, against the last 256 | Chosen. Other bytes under a used number prove a restart. A hole in the numbering is a late upload |

One case has no right answer: the first upload again, with the same bytes. It is a retry while fewer than 8 have followed, and after that the same
file played again. If the first guess is wrong, up to 8 uploads that were just shown are not shown again. If the second is, one is shown twice.

The history is one gateway's. An uploader that retries at another gateway starts a new broadcast there, as before, and an upload that the first had listed
is listed again. Preventing that needs the uploader's numbers in the playlist group, or the publisher, which signs positions.

A wrong guess: I first took every wholly refused upload again. But one of 3 s leaves 1 s in the segmenter, which the retry then listed twice.
