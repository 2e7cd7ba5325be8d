# An uploader that was ended went on, and threw its successor off

**Found by** a model-run test of the clients, with ffmpeg's `hls` muxer and no fault.

**How it showed.** After `channel end`, the uploader's next file opened the playlist again, so the order cost it at most one segment.
If a new encoder had gone on air meanwhile, that file took the channel from it, in 3 cases of 3. A suspension and a resumption did the same.

**Cause.** An order stops an encoder by closing its connection, and an uploader has none and reads no answers. The group forgot an uploader once its broadcast had ended, which is right only if it ended that itself.

**Fix.** An uploader whose broadcast was ended for it is remembered as a replaced one is, so it stays out while a later sender is on air. After `end` it also stays out with no successor, for as long as it goes on.
That takes proof: its gateway must see each file follow the last by name, number and timestamps. Any break, a move, or a pause of 12 s is a new start, as a new connection is. After a suspension it may go on, since nobody at its end did anything to stop it.

**What failed.** A model-run test of the first form found two senders locked out for good.

- It held off any nearby number unless the gateway had seen the timestamps go back. An encoder that restarted and kept counting, at another gateway or under a new key, was taken for the old one, and each refusal renewed that.
- The gateway still counted the refused uploader as its sender, and so refused every other. A file that the group fences no longer counts.

**Tests.** The transcript `ordered-off.txt` in the playlist package, and `TestAnEndKeepsAnUploaderOffAndNobodyElse` in `e2e`.

**Cost.** A client that counted on going on by itself after `end` must now restart.

**What was left.** The ended one still came back once another had come and gone, through its successor's pause of 4 s, or with dated names, one picture a second or two variants.
All came of one design: the gateway and the group each guessed, apart, whose a file is. [That design is replaced](whose-upload.md), and the proof above with it.
