# An enrolled worker that could not start kept its bond locked

**Found by** an outside test of the core. Three workers with a token and a read-only disk each exited at once. All three stayed active with their bonds, and the token was spent.

**Cause.** Every node enrolled before it started. A gateway must, to get its key. But a worker's enrolment posts a bond, and it tested its port, its folder and its engine only afterwards.

**Fix.** A worker writes its key and network file first, and asks to enrol once all of its own tests have passed.
To retire after any error was the other way. It would still spend the token, and a worker that a supervisor restarts would then spend it at each start.

**Cost.** A bad token is reported a self-test later. A worker that fails after it has joined stays active, like one that is killed.

**Test.** `TestAWorkerLeavesWhenItIsStoppedAndReturnsWithItsToken`.
