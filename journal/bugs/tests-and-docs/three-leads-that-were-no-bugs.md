# Three things that were seen once, and need no fix

Each has a cause that gives it. None of the first runs was kept, so nothing proves that they had no other.

| Seen | Tried | Cause |
|---|---|---|
| A channel's usage had a price of 1,577, and its tickets were worth 1,552 | Eight calm runs of a fully checked channel, which all agreed exactly. Then three with both workers paused for 3 s, which each gave 640 against 576 | The referee finished first, its output was listed, and the worker's ticket became void. Usage [prices such a rendition on purpose](../../decisions/payments/usage.md), so that equal broadcasts have equal prices. The manual now says so |
| Just after a restore, `status` showed a live channel that had no encoder | Reading | A restore keeps open the playlist of each channel that was on air, or has gone on air since the backup, so that players wait for its sender. `status` calls an open playlist live, and marks it as silent. It ends like any whose encoder has left |
| In `stutter-soak`, 12 visits got no picture | A simulated soak of 90 s, with churn, a flood and 80 viewers. It had one such visit in 166 | The lab counts every visit that ends before its picture begins. That one came 2.7 s before the run's end, to a broadcast that had one segment |
