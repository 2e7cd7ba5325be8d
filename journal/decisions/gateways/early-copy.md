# Sending the second copy while its segment is made

## The problem

On 155 machines, with 1.4 MB of renditions a segment, the stage "check, copy and commit" took 286 ms against a limit of 25, and the copy's mean was 218 ms.
The copy began only when the last output had been accepted, though workers had been sending that output for 2 s.
[An earlier estimate](second-copy.md#where-the-copy-goes-and-how-often-bytes-cross) put the gain at 11 ms, for an idle link of 1 Gbit/s. Links were neither idle nor that fast.

## The design

A link's reader gives each piece of output to the segment's `EarlyCopy`, which sends it on to the peer that the copy would go to. The peer sets it aside, where no fetch looks, and counts it as held memory.
When the outputs have been accepted, the sender compares them with what it has sent, byte for byte. For each that matches it sends only the rest, with the seal. Anything else is sent whole, as before.
So the early bytes are only a way to shorten one message, and no decision rests on them.
