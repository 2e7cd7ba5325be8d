# Unsound runs, and a count for every excuse

## The problem

Two of three runs of `kestrel` on 32 cores failed the audit. One finding said that a position "was open by 1281023h", which is
`record.Never` printed as a time. In that run the host of the virtual machine had held the cores back, and the audit knew nothing of it.
Also, the audit let several kinds of case pass without counting them, so no scenario could bound them.

## Stalls of the host

| Option | Verdict |
|---|---|
| Treat a stall as a fault of every node, and excuse what follows | No. A bad host would turn a failing run into a passing one |
| Fail only if a rule broke too | No. The waits of such a run are wrong even when no rule breaks |
| Time the lab's own timers alone | Misses a single stolen core, and blames the host when `squeeze` or the run's own load starves the lab |
| **Each core's stolen time, and the lab's timers less the time that its threads ran or waited for a core** | Chosen |

The lab samples both ten times a second. It records stalls from 200 ms. One of over 500 ms, which is all that the rules allow a message,
makes the run unsound, and the lab exits with an error. Among several hosts a stall is only reported: one sick machine is what the network must bear.

With every process stopped for 0.5 to 4 s at a time, the lab found 10 stalls, the longest 3,719 ms, and called the run unsound.
In 24 undisturbed runs on two cores of a busy machine it found none. A stolen core has been tried only in a unit test, since a guest cannot make one.
A node that alone is stopped from outside is not seen.

A run that is interrupted never reads its recordings, so a later audit said that every segment was missing from them. `run.json` now says
that a run is unfinished until the last read. The audit calls such a run unsound, and leaves P11 unjudged.

## Excuses that nobody counted

A review had named two. Reading every use of a fault in the audit found four more. No verdict changes: each case passed before.

| Allowance | Was | Most in one of 24 small scenarios |
|---|---|---|
| `check_by_convict` | `replacedForBan` dropped the rival | 0 |
| `part_check_interrupted` | `mayReplace` dropped a part's rival | 0 |
| `withdrawal_held_up` | The rule was skipped | 0 |
| `voids_awaited` | Counted as kept | 0 |
| `charge_surplus` | `mayBeSurplus` accepted a charge or a refund | 1 of 94 prizes |
| `charge_unknown` | So did every use that the record does not show | 10 of 44, in `double-loss` |

The last was the surprise: in the scenario that kills a gateway and a worker, the audit cannot say who should bear nearly a quarter of the prizes.
It still checks that only one gateway charges for a position.

`check_by_convict` is not added to its rule's checked cases. Otherwise each ban would thin out the share that bounds `check_interrupted`.

A second reading found three more, which are now counted. `gap_suspended` and `closed_suspended` were skipped by `endedByStaff`, and `bought_for_two_sources` by an early return for any position that two segments had.
What is still skipped lies outside its promise, such as an encoder's connection while its ingest process is dead.

## The bounds

`e2e/promises` bounds the first six, and `kestrel` and `cheats` all nine. Theirs rest on one run of each at an eighth of its size or less, which had two cases in all, of `check_by_convict`.
The first bound on `charge_unknown` was 12. `one-way` then had 3 and 6 cases in two runs, so it got 24 before it could fail by chance.
The bounds on `voids_awaited` and `check_by_convict` are slack, since no small run has had a case. `half-kestrel` had 3, 2 and 0 of the second.
