# An uploader that was ended went on, and threw its successor off

**Found by** a model-run test of the clients, with ffmpeg's `hls` muxer and no fault.

**How it showed.** After `channel end`, the uploader's next file opened the playlist again, so the order cost it at most one segment.
If a new encoder had gone on air meanwhile, that file took the channel from it, in 3 cases of 3. A suspension and a resumption did the same.

**Cause.** An order stops an encoder by closing its connection, and an uploader has none and reads no answers. The group forgot an uploader once its broadcast had ended, which is right only if it ended that itself.

**Fix.** An uploader whose broadcast was ended for it is remembered as a replaced one is, so it stays out while a later sender is on air. After `end` it also stays out with no successor, for as long as it goes on.
It starts again as a connection does, by a break that shows: it numbers from 0, its timestamps go back, or it pauses for 12 s. After a suspension it may go on, since nobody at its end did anything to stop it.

A rule by numbers alone was the first idea. It would have locked out for good an encoder that restarts and keeps counting, as ffmpeg does with `append_list`.

**Test.** The transcript `ordered-off.txt`, in the playlist package.

**Cost.** A client that counted on going on by itself after `end` must now restart. One that restarts at once, keeps counting, and turns to a gateway that has not seen it, stays out until it pauses.
