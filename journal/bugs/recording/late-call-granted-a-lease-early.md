# A call that arrived late let a node grant a lease early

**Found by** a review, and then shown on a roster alone.

**Cause.** A stand-in shows that it has handed a channel back by repeating a list that has the owner. A call from before the owner's absence has that same list. If it arrived after the owner's return, the node took it for the new one. So two recorders could answer for a live recording, which might shrink.

**Fix.** Each list that a node sends has an id, which the recorder repeats. A recorder of version 8 repeats none, and is judged as before.

**Test.** `TestACallThatArrivesLateDoesNotShowThatAStandInHasStopped`.

**Cost.** Up to 11 bytes each way.
