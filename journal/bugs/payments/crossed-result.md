# A result that crossed its cancel was paid, and never used

**How it showed.** A worker falls silent, its task is cancelled and started again elsewhere, and its result then arrives. It is earned, but it counted as no copy, so the replacement ran to its end. A checked job was paid three times.

**Why it was so.** [Colluders had used it](../../decisions/payments/unread-results.md): one goes silent until a friend is its replacement, and then seconds the friend's wrong output.

**My first fix was wrong.** It counted any such result while its job was open, with a fresh coin for a referee. `TestLateResultCannotStandInForACheck` failed, and rightly: the silence buys colluders another draw for the second copy.

**Fix.** The result takes the place of its replacements, which are cancelled, and is never paired with them. That happens only if none of them has delivered, and if it needs no check, or its check began before the cancel. Its worker could have delivered on time with the same knowledge.
Its coins are flipped again, and a job has at most one such copy.

**What stays.** If the check was drawn for the replacement, or the replacement has already delivered, the crossed result is still only paid. It is charged as a hedge.

**Tests.** `TestResultThatCrossesItsCancelCountsAsACopy` and `TestResultThatCrossesItsCancelIsSampledAgain`, in the scheduler.
