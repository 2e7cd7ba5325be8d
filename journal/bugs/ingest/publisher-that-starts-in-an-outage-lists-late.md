# A publisher that started in an outage listed its first segments late

**Found by** an outside test.

**How it showed.** `tombola publish` began 0.5 s into a pause of the ledger of 10 s, and its encoder wrote in real time. Its first segments were listed long after their 6 s, which breaks P2.

**Cause.** [An earlier fix](start-in-outage-lists-late.md) counted the wait for a start as time unread, but not for a pipe, which may bring a file.

**Fix.** Only a file is excused. A pipe brings one if its first segment is whole within 400 ms of its first frame. Until then that segment does not leave early, since one frame does not tell the two apart.

An encoder that begins with a burst of a whole segment still passes for a file. Counting the wait for every pipe would have made gaps of a file's first seconds, for nothing.

**Test.** `TestAPipesWaitForItsStartCountsUnlessItBringsAFile`.

**Cost.** Those segments are gaps, with kept sources if the channel is recorded. A publisher's broadcast starts 400 ms after its first frame at the earliest.
