# Checking and paying have types of their own

**The problem.** `Scheduler` had 142 methods, and any of them could flip a coin, open a dispute or void a ticket. Comparing the receipts of parts would have added to that.

| Option | Verdict |
|---|---|
| A package for each | Both work on jobs and tasks, so nearly every field of those would be exported |
| Events between three state machines | The order of coins and voids would change, and both matter |
| **Two types in the package, each with its own part of a job, a task and a worker** | Chosen. The checker sees three methods of the scheduler, and the payroll none, so neither can start or cancel a task |

The compiler does not keep the scheduler out of their fields, and routing still reads them.

**That nothing changed** was shown by hashing every message, ticket and void of each test, with its instant, before and after. 213 of 214 tests gave the same hash. The other draws new cases at each run.
