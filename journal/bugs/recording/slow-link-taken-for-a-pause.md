# A sole recorder on a slow link got no feed

A tester gave the only living recorder a round trip of 1.1 s to the ledger. It recorded nothing.

**Cause.** A node took 1.5 s without a call for a pause of its own, and began to listen afresh at every call.

**Fix.** The caller's last round trip, up to 5 s, does not count as silence.

**Test.** `TestARecorderOnASlowLinkIsNotTakenForAPauseOfTheNode`.

**Cost.** A node that is paused twice, with one call between, may take the second pause for a slow link.
