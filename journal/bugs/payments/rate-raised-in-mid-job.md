# A worker raised its rate in mid-job, and was paid twenty times the cap

**Found by** a model-run test of the fleet, with unchanged programs.

**How it showed.** A worker at rate 100 took a job. Its operator ran `worker join --rate 4000` before the segment ended, and lowered the rate again after the result.
Over 80 s the operator was owed 207,972 for 108 jobs, where the control was owed 19,934 for 164. `channel usage` showed 24,696, so the broadcaster could not see it.

**Cause.** The scheduler held a worker's rate against the account's cap when an attempt started, but read the rate again at the trailer, to price the frames that had really come.
Usage read it a third time, and clamped it to the cap, which hid the difference. The same line cut the pay of an honest worker that lowered its rate, and that worker then declined work that it had done.

**Fix.** An attempt keeps the rate of its start. The trailer's price, the pay for a damaged source and the usage all come from that. The clamp is gone for workers' outputs, so usage cannot hide what was paid.

**Tests.** `TestJobIsPaidAtTheRateOfItsStart` and `TestDamagedSourceIsPaidAtTheRateOfItsStart`, in the scheduler. Both failed before.

**Cost.** None.
