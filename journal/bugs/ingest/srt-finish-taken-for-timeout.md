# An SRT caller that was held up as it finished left its playlist open

**Found by** one failure of `TestFFmpegSendsSRT` on a loaded machine, which waited in vain for the end. The cause is from reading: 240 more runs under load did not repeat it.

**How it showed.** The stream was over, and the playlist stayed open.

**Cause.** A shutdown counted as [a timeout](srt-timeout-taken-for-finish.md) if an ACK had gone unanswered for 2 s. In a quarter of those runs, ffmpeg left its last ACK unanswered.
So it was enough for either process to be held up for 2 s just then. The failed run had taken about that much longer than its clip.

**A wrong guess.** I first thought that libsrt falls silent for a second while it lingers. Its shutdown came within 6 ms of the unanswered ACK.

**Fix.** A caller that does not hear the gateway goes on sending, and one that is held up does not. So 2 s count only if data has kept coming meanwhile. Otherwise it takes 4.5 s, just short of libsrt's timeout.

**Test.** `TestAnSRTCallerThatIsHeldUpAsItFinishesClosesItsPlaylist`.

**Cost.** A caller with a timeout under 4.5 s, whose packets are lost both ways until its shutdown, closes its playlist.
