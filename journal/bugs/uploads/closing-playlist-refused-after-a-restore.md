# After a restore, the only uploader's closing playlist got 409

**Found by** a tester, once. The ledger was restored between a film's last file and its `EXT-X-ENDLIST`. The answer said that another sender had the channel, and viewers waited a minute for the end.

**Cause.** A restore leaves the playlist open, and forgets its uploads. A channel on air with no upload on record was taken for a stream's.

**Fix.** Until a broadcast has begun since the restore, the group says that an uploader may have been sending. A closing playlist ends such a channel, since nobody has sent to it for 12 s.

**Test.** `TestAClosingPlaylistEndsAChannelWhoseUploaderARestoreHasForgotten`.

**Cost.** In those seconds, an uploader that had been replaced can end the playlist too. The true sender's return opens it again.
