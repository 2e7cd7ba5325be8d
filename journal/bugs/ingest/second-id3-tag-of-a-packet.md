# The second ID3 tag of a PES packet was dropped, and not named

**Found by** an outside test. An encoder put two tags of one timestamp in one PES packet. Viewers got the first, and health named nothing.

**Cause.** The reader cut the payload at the first tag's size, and forgot the rest.

**Fix.** It goes on after each tag, with the same timestamp, until the PES packet ends. Padding of zeros or ones is skipped. Anything else is read as a tag, and so is named if it is none.

**Cost.** None.

**Test.** `TestEveryTagOfAPESPacketIsRead` puts the boundary between tags at every place in a transport packet.
