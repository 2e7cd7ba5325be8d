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

**Still open.** If another uploader comes and goes at the same gateway, the ended one is on air again afterwards. The gateway follows one chain of files for each key, and the other's break it.
A second chain would mend that, but could lock out a successor that sends the same film and reaches the old one's last number, so it was not built. `TestAnEndKeepsAnUploaderOffThoughAnotherComesAndGoes` is marked as failing. To keep an uploader off for good, rotate the key.

A later model-run test found two more ways back, for which no time was left. Neither is worse than `21d8135`, where an end never held an uploader.

- The proof wants equal names and a step of under 500 ms. So it fails for names with dates in them, for one picture a second, and for two variants. `TestAnEndKeepsAnUploaderOffThoughItsNamesHaveDates` is marked for the first.
- While a successor is on air, the gateway refuses the old one by itself, so the group's record of it goes stale. A pause of 4 s then lets it in, and the successor stays out. A replaced uploader does the same. `TestAnEndKeepsAnUploaderOffThroughItsSuccessorsShortPause` is marked.

All three come of one design: the gateway and the group each guess, apart, whose a file is.
