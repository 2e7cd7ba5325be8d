# A page of large channels stopped a cell for good

**Seen.** In an outside test, 450 channels with ten long restreams each made a page of 9.4 MB. The cell never confirmed a takedown again.

**Cause.** A page had 1,000 records of any size, and is one Raft entry, which may have 8 MiB.

**Fix.** A page also ends at 1 MiB.

**Test.** `TestACatalogOfLargeChannelsComesInPagesThatFitAnEntry`.

**Cost.** The money group measures each record that it sends.
