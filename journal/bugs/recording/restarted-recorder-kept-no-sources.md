# A recorder that restarted in an outage took no more sources

**Found by** an outside test. With two ledger nodes of three down, both recorders restarted. An uploader lost 42 files, and a publisher 10 segments.

**Cause.** A recorder learnt from its first feed that the network keeps sources, and said no until then. The node that was left passed that on, and gateways dropped the recorder from their lists. Unknown was taken for no.

**Fix.** Every recorder that this release can meet keeps sources, so gateways no longer read the flag, and recorders always set it. A sender's terms no longer depend on the list.

**Test.** `TestARecorderThatHasRestartedWithoutTheLedgerIsStillAsked`.

**Cost.** None.
