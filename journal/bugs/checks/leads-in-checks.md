# Four leads in checks, from reading

A model's reading of the scheduler and the ledger left four suspicions. One was a bug.

| Lead | What was found |
|---|---|
| A segment's end drops a doubt that is pending | A doubt [waits until its output is listed](listing-commits-after-finding.md). If the segment became a gap instead, it waited until it was dropped, and a cheat went unjudged. The scheduler now notes a gap, and the doubt is heard. `TestAMereDoubtIsHeardThoughItsSegmentBecomesAGap` shows it. It costs a referee's run |
| An uploader that restarts its numbering dodges a doubt | No longer: a failed check [binds the bytes](failed-bytes-listed-on-retry.md), under any number or broadcast |
| On a damaged source, a ruling drops a differing claim | That is meant. The claim is not listed, its bytes are barred, and the channel is checked in full. Nobody can be convicted where honest runs differ. `TestChannelOnWhichCheatsRiskNothingIsCheckedInFullForAWhile` covers it |
| A spot check's receipt passes for a verdict | True of the ledger, but only a gateway or a referee may file one, and a gateway files only what a referee sent it as a verdict. It would take a node that lies, which the promises exclude. This is from reading |
