# An account with a low rate cap had other accounts refused

**Found by** a model-run test of the core, which tried to break [the first fix for dear workers](dear-worker-hides-shortage.md).

**How it showed.** One account lowered its cap to 50 and filled the one worker that asked so little. Every gateway then refused another account's only channel as overloaded, while the three workers that it could pay were idle.

**Cause.** That fix counted only the workers within the highest cap on air. A newcomer's cap counted once it had a segment, which takes admission.

**Fix.** Admission knows each channel's cap, and the credit of the workers that are dearer than those being watched. A channel that can pay for some of those is judged against them.

**Test.** `TestChannelsThatFillTheCheapWorkersKeepNobodyFromTheExpensiveOnes`, in `internal/gateway/admission`.

**Cost.** None.
