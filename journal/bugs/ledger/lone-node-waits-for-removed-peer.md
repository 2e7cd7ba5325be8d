# A node that was just left alone waited for a removed peer

`TestMembersChangeOnlyOnceTheEvidenceOfConvictionsIsCopied` failed once in CI: its lone node never became ready, and said that its `.peers` file named another.

It looked like a flaky test, and was a bug. A node rewrote that file once a second. One that was stopped within a second of the last removal kept the old list,
and at its next start waited for a node that was gone, until staff edited the file. The test met it only when a tick fell between its first start and its second removal.

The node now looks ten times a second, and once more as it stops. It waits 2 s for that write at most, since the archive's disk may hang.
A node that is killed within 100 ms of the removal still waits, and its log says what to do.

`TestANodeThatIsStoppedJustAsItIsLeftAloneStartsAgain` failed 4 runs of 4 before the change, and passed 6 of 6 after it.

## A node that is killed in those 100 ms

No write can close that window: the removal commits first. Writing the file before the commit would leave a node with an old disk nobody to ask, if the removal then failed.
So from version 9 the file also says how many changes of members it has seen. A folder that has seen more is the newer of the two, so it is no disk from before the ledger grew, and the node ignores the file.

`TestANodeThatIsKilledJustAsItIsLeftAloneStartsAgain` shows it. It costs nothing.
