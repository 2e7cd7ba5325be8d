# One stall was taken for a full link, and remembered for minutes

**Found by** a review. A run on 155 machines then counted 147 full links in 170 s, more of them at machines that lost more time to their hosts.

**How it showed.** Such a gateway cut its viewers' bandwidth, and had others leave their copies elsewhere, for 30 s to 8 minutes.

**Cause.** The verdict summed four readings of 100 ms, so one bad reading was enough. A machine that stalls gives one on every path at once. But that was not what caused the 147: a run without the worst reading, on hosts that stole twice as much, [had 201](../../decisions/gateways/one-budget.md#is-one-hiccup-worth-a-move).

**Fix.** A link is spared only while it is full or holds viewers back, and for a few seconds more.

**Still open.** One bad reading is still enough. Leaving the worst one out gained nothing, and [may have harmed](../../decisions/gateways/one-budget.md#figures) a link that is really narrow.

**Test.** `TestALinkIsSparedOnlyForSecondsHoweverOftenItHasFilled` in `internal/gateway/ownlink`.

**Cost.** A link that stays narrow is given copies again after 8 s, and may fill again for a moment: in `stutter-narrow`, once in the 30 s.
