# After one dip, a publisher flooded its own uplink for good

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** An uplink of 1.3 times the stream fell to a tenth for 3 s. With one gateway on its list the publisher lost nothing. With three, 360 to 600 of 1,800 frames were listed.

**Cause.** It took its own queue for a gateway's silence, and sent copies into that queue. The gateway added to it: it timed its first sign from a header that had been held up.

**Fix.** While any gateway has lately lacked bytes of an ended segment, silence starts no copy. A copy is dropped when the first gateway turns out to be receiving. A trial of another path needs a rate below the stream's and a quick answer to a small request, and one that fails is not repeated for 30 s. A gateway times its signs by the publisher's clock.

**What failed.** The first version was patient for only 0.8 s after such a sign. But signs need ACKs, which wait in the same queue, and runs still lost up to eight segments. One connection's rate also made a link that was catching up look slow.

**Test.** `TestCopiesDoNotKeepAnUplinkFull`. With the kernel shaping the link, six runs in a row then lost no frame.

**Cost.** While the uplink is behind, a gateway that falls silent is left up to 3.2 s later.
