# `tombola publish` exited 0 though nothing was listed

**Found by** a tester.

**How it showed.** The network had no worker, so every segment of standard input became a gap.

**Cause.** Only a refusal failed it. A gap did not, so that one gap would not fail a long broadcast.

**Fix.** It also fails, with the gap's cause, if no segment was listed.

**Test.** `TestAPipeOfWhichNothingIsListedFails`.

**Cost.** None.
