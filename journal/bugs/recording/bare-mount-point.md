# Recorders took a bare mount point for their store

A tester started the recorders before their folder was mounted. One recorded into the mount point, and then wrote its next pack on top of a ready recording in the real store. That answered 404 for good, and 21 of the new one's 35 segments could not be read.

**Cause.** Any folder without a label was labelled as new, and afterwards any label passed.

**Fix.** The ledger keeps the store's ID, a store is labelled only while there is none, and the label is compared beside each request: [the checked store](../../decisions/recording/checked-store.md).

**Test.** `TestRecordersSpoolWhileAnotherStoreIsInThePlaceOfTheirs` and `TestAStoreWithAnotherLabelIsNeitherBelievedNorChanged`.

**Cost.** A store that is lost for good needs its label written by staff. The error gives the text.
