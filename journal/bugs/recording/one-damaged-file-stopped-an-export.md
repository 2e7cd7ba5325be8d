# One damaged source stopped the export of all

**Found by** an outside test. With one bit flipped in the store, three exports gave 0 of 16 sources.

**Cause.** The first error cancelled the rest, and the order was always the same.

**Fix.** The export goes on, and then fails with the names of the first ten. It stops early only if eight in a row get no answer. A damaged segment or proof did the same to the other segments, to the other renditions and to the sources, so those go on too.

**Tests.** `TestADamagedSourceCostsTheExportNoOther`, `TestADamagedSegmentCostsTheExportNoOther`.

**Cost.** None.
