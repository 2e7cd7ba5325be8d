# Converted sound fell silent whenever its layout changed

**Found by** an outside test. AC-3 that turned between 5.1 and stereo every 8 s got silences of 0.6, 1, 2, 4, 8 and 16 s, and health blamed a process that had "ended or hung".

**Cause.** Damage can look like a new format, so each change counted as a failure of the process, with its doubling pause.

**Fix.** Frames of another format are held until three agree. The old process then gives all that it has, and a new one goes on with the held frames. Fewer than three are dropped, under a cause of their own. A change also waits until half a second of sound has come since the last, so no sender can start more than four processes for a second of sound.

Keeping one process was the other way. ffmpeg builds its filters anew at a change and loses what they hold, and a change of codec needs a new process anyway.

**Cost.** At a change, the sound is later by three frames and a process's start, once. The last frame before it is padded, by up to 21 ms.

**Tests.** `TestSoundGoesOnWhenItsLayoutChanges`, `TestOnlyTheOddFramesAreDropped` and `TestAChangeOfLayoutOrRateMovesNoSound`.
