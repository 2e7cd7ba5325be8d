# A publisher let a segment die on a slow path

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** The path to one gateway fell to a tenth or a third of the stream. The segment in flight became a gap, with two healthy gateways on the list.

**Cause.** The gateway gave signs of life whether or not bytes came. And it kept the position from another gateway for as long as any did.

**Fix.** A sign counts the bytes that have come. If they will not all have by 4 s, the publisher tries one other gateway. A holder lets go of a segment that is a second overdue. [A full uplink](publisher-floods-own-uplink.md) looks the same at first, and must get no copy.

**What failed.** The count first stood still on a sound link, because net/http fills all of a buffer from a chunk before it returns.

**Test.** `TestASegmentThatASlowPathWouldLoseGoesToAnotherGateway`.

**Cost.** That segment is transcoded again. A gateway reads a pushed body 16 KiB at a time.
