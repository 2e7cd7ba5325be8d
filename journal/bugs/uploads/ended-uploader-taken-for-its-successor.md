# An ended uploader's files were kept as its successor's

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), in about 1 seed of 1,500. An uploader with no id went on after `channel end`, beside a successor with the same file names. In an overload both were refused unread, and both were kept.

**Cause.** A gateway that keeps a file worked out its broadcast, and its sender's last right to broadcast, from any listed file of the same series. That was the successor's. The same mistake kept a retried file twice, once in each broadcast.

**Fix.** `upload/sender.go` asks the owner's own judge whose the file is, and then looks only at that sender's entries. A file that this gateway saw listed vouches for another only if that is not numbered too high for when it came.

**Wrong guess.** I first believed the judge whenever it said that a file was an ended sender's. It says so too of a newcomer that nobody has listed, once that reaches the timestamps at which the last sender left off: 3 of 2,000 seeds then lost a file. So the file must also keep the ended sender's clock.

The reverse happened too: a newcomer's first file was given the first position of a namesake, whose recording had been deleted. A file now gets no position that another has had.

**Tests.** The story "an ended uploader goes on beside its successor in an overload": 12 of 12 seeds failed before. So did 16 of 16 of "a newcomer is refused beside a namesake whose recording is deleted".

**Left.** A late retry from a sender with no id can be *listed* in the broadcast of a successor with no id, if it comes just as that one's file of the same number is due. Nothing in the two requests differs.
