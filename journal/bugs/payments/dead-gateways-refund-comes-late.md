# A dead gateway's refunds took up to 30 minutes

**Found by** a tester. With the default rules, and a gateway that stayed dead, the first refund came after 1,237 s. P10 says 20 minutes.

**Cause.** Three waits of up to ten minutes followed each other: for the draw, for the gateway's voids, and for its charge.

**Fix.** From version 7 the last two run together, from the draw. A prize that waited for voids in vain is refunded as it is paid. One whose gateway comes back sooner has at least 10 s more for its charge.

**Test.** `TestADeadGatewaysWaitForVoidsDoesNotPutOffItsRefunds`.

**Cost.** A gateway that returns 10 to 20 minutes after a draw can no longer charge what it had listed in its last half second. The fund bears that.
