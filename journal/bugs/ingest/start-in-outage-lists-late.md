# A stream whose start waited for the ledger was listed up to 12 s late

**Found by** a model-run test of the core.

**How it showed.** The ledger was out for 15 s, from before ten RTMP encoders' first keyframes. All 23 segments that were overdue when it came back were listed, and none became a gap. That breaks P2.

**Cause.** A broadcast is started by the goroutine that reads its stream. What reached the machine meanwhile was dated from when it was read, as only the process's own sleep counted as time unread.

**Fix.** The wait for a start counts as that sleep does, less the part of the first segment that had yet to come. So a quick start changes no date. A pipe is left as it was: its writer waits, and may be a file that loses nothing by that.

**Test.** `TestASegmentIsDatedByItsArrivalThoughItsBroadcastWasSlowToStart`, in `internal/ingest`.

**Cost.** Those segments are now gaps, and one that has waited over about 3 s can lack renditions.
