# An output was listed on one worker's word, though a lost copy differed

**Found by** a reading of the code, to see why the audit still excused a wrong listing whose differing result may have been lost.

**Cause.** A listing [waits for each copy that could differ](listing-commits-after-finding.md), or for a referee or a second operator. Two kinds of copy were forgotten instead:

- A referee's, when its link ended. It has no ticket, and only tasks with tickets were remembered.
- A worker's, once its next link said that it had no result. It says that after a restart too.

**Fix.** If a copy had the whole source, and its answer will never come, the job must be checked. The audit no longer excuses a lone maker by the loss of an honest result at the same gateway.

**Tests.** The two that begin with `TestNoOutputIsListedAlone`, and a new case in `TestAnAllowanceCoversOnlyWhatItsCauseExplains`.

**Cost.** One paid check for such a job. With one operator and no referee its rendition is left out, as that of any sampled job is.
