# What an upload's answer means, and telling a retry from a restart

Replaced in part by [one owner and one cursor](upload-owner.md).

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

A wrong guess: I first took every wholly refused upload again. But one of 3 s leaves 1 s in the segmenter, which the retry then listed twice.

## A retry at another gateway

That history is one gateway's, and another listed the upload again. Only the playlist group hears from them all, and a gateway that is new to an uploader has to start
a broadcast there. So each listing names the upload that it ends in, and a start names the upload that it begins with.

| Option | Why not |
|---|---|
| Read the playlist, and then start | The first gateway can list the upload between the two |
| Start, wait for the earlier positions, and then read | A dead gateway's position takes 6 s, by which time the retry is a gap too |
| **The start is refused if its upload is listed** | Chosen. Otherwise it bars earlier broadcasts from listing that upload or a later one |

The name is the number and a checksum of the first picture. A hash of the whole upload would come too late for one that is transcoded while it arrives.
The group keeps the last 64 names, with how much of each is listed, so the second gateway can answer 200 for a whole upload and 410 for part of one.

The price: an encoder that restarts at another gateway loses a segment that was still in flight. One that restarts within 8 uploads, with the same number and the same first picture,
is taken for a retry until a picture differs.

## Returning to a gateway

A gateway learns that its broadcast was replaced only when it submits a segment, and keeps an idle one for 20 s. So an uploader that came back in that time
was fenced by its own later broadcast: 20 of 20 such requests got 409, and a new upload was lost.

| Option | Why not |
|---|---|
| Start again after any 409 | A broadcaster that really was replaced would take the channel back, and never be told |
| Start again when the number skips | The next number can have been elsewhere too, and a replaced uploader can have lost one |
| Judge by what the later broadcast has listed | It may have listed nothing yet, whether it is the uploader's or a rival's |
| Take the upload again once it is fenced | Its frames would have to be kept, and a remainder has had its 200 by then |
| **Read the playlist first, which names the upload that the newest broadcast began with** | Chosen |

That broadcast is the uploader's own if it began with the last upload taken here, with this one, or with a number between them.
The price is one read of the playlist before each whole upload. One that is transcoded while it arrives is new and next in order, and skips the read.
