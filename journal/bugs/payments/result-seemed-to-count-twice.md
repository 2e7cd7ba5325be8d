# A worker seemed to count a result twice

**Found by** a tester, who held a worker's bytes back for 9 s. In 3 of 3 runs it then showed 17 tasks for 16 jobs, and expected 297 where they cost 256. The guess was that it counted a result again when it handed that in on its next link.

**It does not.** `TestAResultThatIsHandedInAgainCountsOnce` hands one result in on three links, and passes with no change.

The sums point elsewhere. Each of the 16 jobs cost 16, so one counted twice would make 272. The excess is 41, which is the price of a job that bears all of a segment's decoding by itself.
So the seventeenth was most likely a task of its own: after 8 s the gateway ends the link, and gives the job out again. That run was not repeated to confirm it.

A worker's own count is of what it sent. Whether a late result is paid is for the gateway to say, and the operator's statement has that.
