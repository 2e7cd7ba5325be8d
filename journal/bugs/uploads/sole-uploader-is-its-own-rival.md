# A channel's only uploader was refused as its own rival

**Found by** a tester. A gateway hung. The uploader gave each request 15 s, and then retried at another, which so got a retry and a fresh file every 2 s. Nine fresh files in a row got 409.

**Cause.** Each retry was the cursor's next. A file that waits while the cursor moves on, and is over five ahead, was taken for another sender's, whatever its id. That made its sender an outsider.
A closer file was not refused, but waited for the retries until it was a gap itself.

**Fix.** A later file is the sender's own if it has that one's id, or comes within half a second of when that one would make it. It then passes the missing files once it is 3 s old.

I first thought that the id was enough. It is optional, and an uploader without one has the same trouble.

**Test.** `TestAPunctualFileIsListedInTimeThoughItsSendersRetriesKeepComing`, with and without an id, for 3 to 14 files held up.

**Cost.** The retries that are passed become gaps. They were over 6 s old. Two encoders with one id are one sender now: the one that is further ahead is listed.
