# An SRT restream on a slow link stayed live, and flooded it

**Seen.** In an outside test, a stream of 3 Mbit/s on a link of 1.5 stayed `live`, and the gateway sent 18.7 Mbit/s.

**Cause.** Drops were weighed against all that was ever sent, and nothing bounded what was sent again.

**Fix.** [A sender of our own](../../decisions/gateways/srt-sender.md) sends one packet again for each two new ones. It is `too_slow` once a third of 10 s of packets were skipped by the receiver or never acknowledged. The same test failed the restream after 15 s, in which the gateway sent 5.4 Mbit/s.

**Test.** `TestAnSRTReceiverThatReportsEverythingLostIsTooSlowAndIsNotFlooded`, and `TestAnSRTLinkThatLosesATenthSendsEachAgainAndStaysLive`.

**Cost.** Resending cannot save a link that loses over a third of its packets.
