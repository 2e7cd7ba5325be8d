# A sender that was refused still took the channel off air

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** A second sender with the wrong key, or over a cap, listed nothing, and the good encoder was fenced. A sender that ends before its first keyframe did the same, with a segment of its sound alone.

**Cause.** The preview left out the bitrate, and a publisher's start had neither a preview nor a signature.

**Fix.** A preview has the whole segment where there is a cap on bitrate, and a publisher signs its start and sends its first chunk with it. Sound without its pictures fences nobody. See [the rule for starts](senders.md).

**Test.** `TestARefusedSenderLeavesTheBroadcastAlone`.

**Cost.** It is given with that design.
