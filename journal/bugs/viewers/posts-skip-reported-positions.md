# Posts passed over a backlog

**Seen.** By the outside check, after a pause of the ledger for 10 s. Nine listed segments in a row carried no post. Three items and an ad break, all acknowledged, were never listed, since the encoder left first.

**Cause.** A post rides on the first position that no gateway has begun, and "begun" was read from the slot's lease. A gateway that only reports a position, as it does for a backlog, sets that lease too.

**Fix.** A position is begun once it has a holder, or is opened.

**Test.** `TestAPositionThatWasOnlyReportedCarriesThePosts`.

**Cost.** None.
