# Uploads that were lost on their way got no gap

**Found by** a tester. A gateway that only forwarded files hung and was restarted, and its three files vanished. So did twelve files of an owner that was away for 23 s.

**Cause.** The owner made gaps for missing files only if it had been in trouble itself, or had replaced another on air, in the last 20 s. Otherwise it took the hole for the encoder's own. It never made more than 16.

**Fix.** Each missing number is a gap, if the timestamps show a hole too. Where all files begin at one timestamp, the numbers alone count if they have gone one by one, and otherwise the time between arrivals.
A closing playlist that names later files than came makes gaps of those.

My first form of that made false gaps, which a tester found. With reset timestamps, files of 1 s that were named `%H%M%S` got 40 each minute, and files named by their seconds got one for being late.
Numbers alone now count only if the sender had the time to make that many. Otherwise both the name, read as seconds, and the arrival must show the hole. A `%H%M%S` file that is late just as the minute changes still gets a false one.

**Tests.** `TestAClocksNumbersMakeNoGapsWhenNoFileIsMissing`, `TestEachFileThatIsLostOnItsWayIsAGap` and `TestAFilmsLastFilesAreGapsIfOnlyItsClosingPlaylistComes`. The simulation had excused files whose gateway died, slept or was cut off. It excuses none now.

**Cost.** A file that the encoder itself dropped, or that was refused as malformed or for room, is a gap too, where it was a discontinuity. A sender whose numbers and timestamps both jump gets as many gaps as it had the time to send, and 64 more.
