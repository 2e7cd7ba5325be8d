# Recordings could not be played after a move to a cell with no recorder

**Found by** an outside test. The recording was listed as ready, and its old and new URLs gave no answer.

**Cause.** A gateway asked only its own cell's recorders, though all share the store.

**Fix.** If its cell has none present, it lists another cell's (`RecordersOfAnyCell`). Holding the move instead would not have helped a cell whose recorders are retired later.

**Test.** The last step of `TestANetworkGainsACellOnAirAndItsChannelsMoveThere`.

**Cost.** None while the cell has a recorder. Otherwise one more call to each cell a second, while viewers ask.

**Still open.** By reading, a verdict that comes after such a move is fed to no recorder, so its video stays in the recording until the cell gets one.
