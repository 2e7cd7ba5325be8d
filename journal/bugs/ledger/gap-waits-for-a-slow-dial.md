# After a cut, a gap waited a second for its gateway to reconnect

**Found by** the outside checker. A gateway had been cut from the ledger and from all others, and had an upload. Its gap was still missing 0.9 s after the cut had ended.

**Cause.** The gateway was in the middle of a dial. The kernel repeats an unanswered SYN only after a second. That is also all the time for which [other gateways hold their reads](read-overtakes-another-gateways-note.md).

**Fix.** A playlist link begins another TCP connection every 250 ms, and takes the first that is answered. A shorter timeout would have been simpler, but would shut out a ledger that is further away than that.

**Test.** `TestAnEagerDialConnectsSoonAfterACutEndsHoweverLongThePathIs`.

**Cost.** Four times as many SYNs to a node that is silent. Over a round trip of more than 250 ms, a dial opens a connection or two that it drops at once.
