# The longest way of a ban took over 10 s

**Found by** adding up [the steps](../../decisions/checks/one-conviction.md). No run has shown it.

**Cause.** It takes several faults together. The referee reaches only the gateway whose turn to file comes last, after 1.75 s. Another gateway loses the ledger just before that, and trusts its list of bans for 5 s.
Its last task leaves 1 s later, and had 3 s to trickle down a slow line. That is 10.75 s. The sum had also left out the 0.5 s for which a verdict waits for a stalled disk.

**Fix.** Once a worker is banned, or may be, what is on its way to it has 1.5 s to arrive, and the sum is 9.75 s.
A shorter life for the list of bans would stop all work sooner in every outage of the ledger. Shorter turns would bring back the storm of filings.

**Test.** `TestTheLongestWayOfABanIsUnderTenSeconds` adds up the steps, and got 11.25 s. It does not play the faults.

**Cost.** Six seconds into an outage of the ledger, a link with over 1.5 s of unsent source is ended, where it had 3 s. Its worker dials again. A network of over 341 gateways has one more turn, and no slack.
