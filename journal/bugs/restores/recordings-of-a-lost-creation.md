# The recordings of a channel whose creation was lost could not be erased

**Found by** a reading of the code. If no archive has a channel's creation, staff enter it again with a new key, and so a new id. The old id's video then stayed in the store for good, even after the channel's deletion.

**Cause.** The ledger leaves alone any id that it does not know, since it may be that of a later channel, which a fuller archive would bring back.

**Fix.** A deletion after the last restore's release is later than any creation that was lost. So it erases every id of that name and account.

**Tests.** `TestTheRecordingsOfAChannelWhoseCreationIsLostCanBePlayedOrErased`, `TestAnEarlierDeletionDoesNotEraseAChannelWhoseCreationIsLost`.

**Cost.** They still cannot be played. Giving them to the new channel was not built: the same hole may hide that the old one was deleted or made private, and its video would then be served again.
`TestAChannelWhoseCreationIsLostHasItsRecordingsOnceItIsEnteredAgain` is marked as failing.
