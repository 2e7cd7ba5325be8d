# An API token was not judged again after a wait

**Seen.** Found by a reading of the code. A caller could send its headers, and its body up to 10 s later. A token that was revoked in between still funded an account.

**Cause.** The token was read before the body, and before the call's turn.

**Fix.** It is read again just before the call acts.

**Test.** `TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned`.

**Cost.** The token's file, and its makers', are read twice.
