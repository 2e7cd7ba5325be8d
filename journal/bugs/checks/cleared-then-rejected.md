# A second referee could bar an output that the first had cleared

**Found by** a model's reading of the docket, and shown by a test. It was not tried on running programs.

**How it showed.** Two referees take up one old dispute. The first clears it, and the nodes delete its evidence. The second hears that no node has any, and closes it unheard. That ruling is higher, so honest bytes are barred for a day.

**Cause.** A node gave one answer for evidence that was lost and for evidence that a ruling had replaced.

**Fix.** For the second it now answers with the ruling.

**Test.** `TestEvidenceThatAnotherRefereeHasRuledOnIsNotLost` in `internal/ledger/docket`.

**Cost.** None.
