# A fresh gateway had no metric for refusals

**Found by** a model-run test of the metrics.

**How it showed.** `tombola_ingest_refusals_total` did not exist until the first refusal, and then began at 1. So the alert on its increase missed that refusal.

**Cause.** A series with a label begins at its first use. The test of the documented metrics caused a refusal before it looked. `tombola_hls_refused_total` had the same fault.

**Fix.** Both export every value of their label from the start.

**Test.** `TestDocsAndAlertsNameOnlyMetricsThatExist` no longer causes a refusal.

**Cost.** About twenty more series for each process.
