# A listing was taken back for checks while it could still commit

**Found by** the audit, in one run of `many-gateways` whose ledger collapsed as the cheats turned. It broke P3 twice, and its record was not kept.

## How it showed

A wrong output was in a playlist by 26.6 s, and its own gateway sent a referee a dispute of it at 28.5 s. No late result explained that.

## The cause

An offer that has had no answer for 2.5 s fails with `ErrUnavailable`, though it may be in the log. The gateway reviews the segment before each further try.
If the maker had been accused meanwhile, the review took the segment back to have it checked. A gateway that does not hear the leader buys nothing, so the check ran out of time at 6 s, and the output went to a referee as a doubt. The first offer had committed all the while.
If the check does start, it can fail before that offer commits. That publishes an output which has failed a check.

The recall of late results already waited for an offer's fate, for this very reason. The review did not.

## Reproducing it

| Attempt | P3 |
|---|---|
| Real processes: 40 cheats that turn over 42 s, and a ledger left 0.04 of a core for 6 s in every 9 | Clean. It refused most channels, so few offers were under way |
| Simulated: the ledger's answers are lost for 3.5 or 7 s, or the group is mute | Clean in 7 runs. The referee convicts in milliseconds, and a convict's outputs are dropped and not doubted |
| The same for 7 s, with the referee out of reach | **Broken in 10 of 12 runs, in the same words** |

The collapsed run's record is gone, so that it had this cause is an inference from those words and times.

## The fix

While the last try has had no answer, a review that would take the segment back leaves it in doubt instead. The gateway then sends the offer *retracted*, which is stale from the start.
The answer is the entry, if the earlier try stands, or else a refusal. Only then is the segment taken back.

| Option | Verdict |
|---|---|
| After any try with no answer, send the same offer until it is answered | Every segment under way in an outage would cost one more command and round, and [stale offers are what keeps a full ledger down](../../decisions/ledger/recovery-from-overload.md) |
| Do that only for a segment in doubt | That offer can have up to 2.5 s to live, and may never have been sent. It could list the output of a worker that is known to be a convict |
| Let the audit allow for it, since the referee's ruling withdraws the output | P3 allows that only for parts |
| **A retracted offer** | It needs no new command or field |

## Tests

The simulated scenario `answers-lost` fails 7 of 8 runs without the fix, and passed 24 of 24 with it. `TestARetractedOfferListsNothingAndTellsOfAnEarlierOneThatStands` is in `playlink`.

## Cost

A segment in doubt starts its checks one round later. If its first offer stands, it is an output outside the sample like any other that the cheat had listed before the accusation, and no referee sees it.
