# Right parts stayed withdrawn on a channel with a metadata track

**Found by** an outside test. A whole was wrong only in its last part, and its five right parts kept getting 410.

**Cause.** A referee [names its own parts by their hashes](verdict-withdraws-right-parts.md). A gateway adds the track to each part's tables, so the hashes of those that were shown never matched.

**Fix.** The referee sends the hashes of both forms, and the ledger node tries each. The playlist group's command is unchanged, so this holds as soon as both are upgraded.
Result IDs would not do: they come from a worker's receipts, which the referee does not have for parts.

**Test.** `TestARefereeNamesItsPartsWithAndWithoutAMetadataTrack`.

**Cost.** One more hash of the output, and one more read of the group, for each verdict.
