# A look back died with its gateway

**Found by** a reading of the code, for [the list of duties](../../decisions/ledger/duties-after-done.md).

**Cause.** A rerun of video that viewers have had was a doubt, and a doubt is filed only once no referee seems able to hear it. So for up to 30 s it was in one gateway's memory, and a death left wrong video listed and its maker free.

**Fix.** It is filed when it is drawn. A referee takes it from the docket if its gateway has not brought it in 4 s.

**Tests.** `TestALookBackIsFiledBeforeItIsHeard`. `TestAnOutputWhoseCheckDidNotFinishOutlastsItsGateway` kills a gateway that has filed a doubt.

**Cost.** A claim and a ruling on each ledger node for each rerun. They share the bound on doubts, 1 MB/s for each gateway, beyond which a secret sample is filed.
