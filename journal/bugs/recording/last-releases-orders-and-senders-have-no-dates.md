# Video was kept after an order, where the last release had a part

An outside test found both, in two runs of two, in a finalized network.

**An ingest process of `1dcd928f`** gives no ages. Its source was dated as having just come from a sender that had just been allowed, so 7 pieces that were sent after an `end` were kept. Such a source now goes by version 8's rule: it is kept only if no order has changed its terms. So the terms that a gateway gives have both parts again, the key's and the orders'. As in that release, an order then costs that sender the sources that wait.

**An `end` or an account's suspension from before `finalize`** had no date. ffmpeg goes on uploading after one, and 8 to 11 of its files were kept in a later outage. A suspension with no date now counts from the beginning, which is right since every dated source is later. A channel with no dated order takes the end of its last broadcast that was stopped, from the history.
Dating them at `finalize` would have stopped every sender on air whose channel had ever been ended.

Tests: `TestASourceOfTheLastReleaseIsJudgedByTheTermsThatItsSenderHad`, `TestAnAccountThatWasSuspendedUnderVersion8IsNotRecordedUntilItIsResumed` and `TestEachReconnectionIsOnAirFromItsOwnStart`.
