# An ended uploader kept its channel from ever moving

**Found by** an outside test. ffmpeg goes on uploading after `channel end`. Each file got 409, and the idle channel never moved, so its cell could not be drained.

**Cause.** A Release waited for the records of uploads to expire, 10 minutes after their owner last asked for the channel. It asks at each file, even one that it refuses.

**Fix.** From version 9 a Release waits only until no file has had a position for 10 minutes. The ended uploaders go with the channel.

**Cost.** None.

**Test.** `TestAnEndedUploaderThatKeepsSendingHoldsUpNoMove`.
