# Emptying a cell lost the uploads that came meanwhile

**Found by** an outside test. With an RTMP encoder at a gateway's own port, `cell empty` took 18 s and not 1 s. Two channels lost 2 and 9 uploads, which were sent to other gateways in that time.

| Cause | Fix |
|---|---|
| A fenced gateway waited 6 s for its encoders, and 10 s for their sources, before it started afresh. The command waits for that. No gateway could take those sources until the command was done, so they were lost too | It waits for neither. Its process goes on, so the encoders finish by themselves, and their sources are offered to the new runs |
| A gateway that has started in the heir reads no list of cells, if the lost one was the only other. So it did not take a channel in the lost cell for one that is elsewhere, and refused its uploads without holding them | A channel that the copy has in another cell is elsewhere |
| "Its cell has no gateway" was a final answer to a forwarded upload. The first gateway passed that on, and let the file go | It is declined, so the first gateway holds the file, and has it listed or kept |

The command now takes 1 s, and neither an upload nor any of the encoder's video is lost.

**Left.** A file that the fenced gateway holds is kept by it, and is also forwarded again by its first gateway. In the run, 3 of 102 files were both listed and kept.

**Test.** `TestAnUploadIsHeldForAChannelWhoseCellIsNoLongerListed` has the last two. The first has only the outside test, which takes three minutes of real time.
