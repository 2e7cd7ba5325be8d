# The audit failed a ban that had held, because the ledger was starved

**Found by** runs with a starved ledger, and traced by an outside test of overload.

**How it showed.** "A referee found worker-25 wrong at 2.4 s, and at 28.4 s it was not banned." No cheat had a task after its finding.

**Cause.** Beside the rule on tasks, the audit wants the conviction on the ledger within 10 s of the ledger's working time. It counted that time in rounds only after a fault that the lab had made, and a shortage of CPU is none.

**Fix.** With no such fault the rounds count too, but against the ledger: the ban may be late only if the most time that they allow is under 10 s. The rule on tasks, which is the promise, is unchanged.

**Rejected.** The finder proposed to use the existing count everywhere. That is the least time that the rounds allow, and is short by up to two rounds, so a healthy ledger could have taken 14 s.

**Tests.** Two cases of `TestACutExplainsOnlyWhatCrossedIt`: a ledger that answers slowly but draws its rounds is not excused, and a task for a cheat fails the run though no round is drawn. The record that failed passes when audited again.

**Cost.** None.
