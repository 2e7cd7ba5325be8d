# A fetch asked every other gateway before a holder that had been silent for 200 ms

**Found by** the audit of `kestrel-peak` on 155 machines: a listed segment's fetch timed out after 2 s (P9). That record was not kept, so the cause below comes from reading the code, and fits it. It is not shown to be the same.

**Cause.** A fetch put the gateways that answer before those that are silent, whether they were named as holders or not. A copy passes over full gateways, so the search asks all that answer, one after another.
With one holder dead and the other silent for a moment, as it is while it copies the dead one's segments again, 148 gateways said no before the holder was asked. At the 10 to 60 ms that a round trip took there, that is 1.5 to 9 s. With a few gateways it never showed.

**Fix.** The named holders come first, and of them one that answers. The search still begins at once if both are silent, and a holder's late answer counts.

**Cost.** A holder that wakes sends bytes that the search may have found meanwhile.

**Test.** `TestAFetchAsksTheLastHolderBeforeItSearchesThoughThatIsSilent`: 2,751 ms before, among 20 gateways, and 200 ms after, which is what is left of the holder's freeze.
