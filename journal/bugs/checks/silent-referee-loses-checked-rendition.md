# A rendition that two operators had made was paid for and left out

**Found by** a model's trace of the outside checker's `sleepers`.

**How it showed.** Both referees were paused, just as three segments on fully checked channels ended. Each had a rendition with a spot check. Two operators delivered equal outputs within 50 ms, and were paid. The segment was listed 4 s later without that rendition.

**Cause.** With no referee to wait for, the scheduler lets another operator's copy confirm the output. It noted that while it looked for tasks to start, which it did after it had looked for outputs to accept.
Usually a check then starts, and its result makes the scheduler look again. Here the check was in already, so nothing was lacking, and nothing ever looked again.

**Fix.** Each pass that may start tasks first accepts what it can.

**Test.** `TestOutputThatTwoOperatorsMadeIsListedThoughItsRefereeFallsSilentAtTheEnd`, in the scheduler.

**Cost.** None.
