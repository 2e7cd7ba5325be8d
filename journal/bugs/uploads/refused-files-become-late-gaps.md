# Uploads that were refused for funds became gaps long afterwards

**Found by** the outside checker, in two of 110 gaps. An account ran dry, and its channel's uploads then changed owner.

**Cause.** A file that is refused for funds or room gives its position back, and only its owner knew of that. The next owner saw a hole in the numbers, took the files for lost, and made their gaps with the first file after the funding.

**Fix.** The owner tells the playlist group of each such file, and the group keeps the last one. A new owner counts missing files from there. So a file that is really lost after the refusals is still a gap.
The sender's answer does not wait for that command. If the owner dies in between, one refused file gets a gap, which comes with the next file and so in time.

Giving every refused file a gap at 6 s would also keep the promise. It lost, because players get over one discontinuity far better than over a run of gaps.

**Tests.** `TestUploadsThatWereRefusedForFundsGetNoLateGapsFromTheNextOwner`, `TestAFileThatIsLostAfterRefusedOnesIsAGapAtTheNextOwner`.

**Cost.** One command for each refused file, where a listed one takes two. One more record in a channel's snapshot. It begins with version 7.
