# Edits that a node sent on to the leader used up their owner's allowance

**Found by** a model's reading of the pace of edits.

**How it showed.** A node that had answered an account's first 1,000 edits with "not the leader" refused the next as too many, though it had logged none. A client does not try another node after that refusal.

**Cause.** An edit is charged before it is proposed, and was given back only if its record had changed meanwhile.

**Fix.** It is given back whenever the node says that it proposed nothing: it does not lead, or it is overloaded.

**Test.** `TestAnEditThatNeverReachedTheLogCostsNothing`.

**Cost.** None.
