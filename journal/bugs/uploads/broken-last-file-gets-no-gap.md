# The rest of a last file that broke off got no gap

**Found by** a tester. An encoder sent 8 s files as it made them, through a gateway that was killed in the last one. The closing playlist got 200, and the broadcast ended 5.6 s short, with no gap.

**Cause.** Only a next file asked whether the one before had broken off. A closing playlist counted the files that it named after that one.

**Fix.** It asks too.

**Test.** `TestTheRestOfALastFileThatBreaksOffIsAGap`.

**Cost.** None.
