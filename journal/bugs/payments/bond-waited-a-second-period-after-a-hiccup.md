# A retired bond waited a second hour after its cell's hiccup

**Found by** an outside test of cells, which cut a cell off for 8 s as a bond fell due.

**Cause.** Unknown was taken for yes. A cell that had not called for 2 s accused all of its workers, and an accusation starts the whole period again.

**Fix.** From version 9 a draw names the silent cells apart from the accused. Their workers' bonds stay due, hold up nothing behind them, and are judged in the first round in which the cell answers.
Workers' moves ask the same question, and already ask again every turn.

**Cost.** Each draw looks at the bonds that wait.

**Test.** `TestABondWaitsOnlyAsLongAsItsCellIsSilentAndHoldsUpNoWithdrawal`.
