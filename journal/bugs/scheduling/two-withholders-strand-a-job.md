# A job that two workers withheld went to no third

**Found by** a model-run check of clients' histories against every promise.

**How it showed.** Six workers of ten withheld their results. In two short runs, 3 and 4 segments became gaps though honest workers were idle. With no withholder there was none.

**Cause.** Once a gateway has spent its hedges, it borrows one only for a job that is stuck. That meant one running task, far behind. A job whose hedge had gone to another withholder had two, so it did not count.

**Fix.** A job is stuck if all of its running tasks are far behind. The limit on what may be borrowed is the same.

**Cost.** In an overloaded fleet, a job with two slow copies may now get a third, within that limit. The scheduler's simulations of overload pass. The lab's shocks were not measured again.

**Test.** `TestAJobThatTwoWorkersWithholdGoesToAThirdThoughHedgesAreSpent`.
