# Bars stayed in a channel's old cell, and a lost cell's doubts were dropped

**Found by** two outside tests. Bytes that had failed a check were listed on a second cheat's word, 44 s later, once their channel had moved. And when a cell was emptied, a rerun of shown video that awaited a referee was never judged, so the recording kept the wrong video.

**Cause.** Disputes are in each cell's own stores. A move took none along, and an emptying only those that were open.

**Fix.** Before a move, the money group's leader files the channel's disputes in the new cell, without their evidence. It goes on doing so each second, for every cell that the channel has been in, since a referee can rule after the move. A copy keeps its age, so all expire together.
`cell empty` gives the heir every dispute, with its evidence.

| Option | Why not |
|---|---|
| Put the bars in the playlist group's handover | The group does not have them, and a later ruling would not follow |
| File an open dispute as rejected | A ruling is never taken back. If the channel returned, that would close the real dispute unheard |
| Let the move wait for the referee | A cell whose referees are dead could not be left |

**Cost.** Each second, one small call to each node of each cell, and a whole list of up to 4,096 disputes once a minute. Nothing with one cell. A ruling that comes after the move reaches the new cell about a second later. It holds from version 9.

**Tests.** `TestBytesThatFailedInOneCellAreBarredInTheNextUntilTheyAreCleared`, and on real processes `TestAChannelGoesOnInItsCellWhileTheNextIsDeadAndItsBarsFollowItThere`.
