# One conviction for each cheat

## The problem

[Every gateway filed every verdict](verdicts.md), in case the referee could not reach the ledger. That was sound with ten gateways.
With 150 on real machines, sixteen cheats made 542,969 `Convict` calls, and the network never recovered.

It shows on one machine. In `many-gateways` with 100 gateways and four cores for the ledger, 0855db6f made 58,576 calls in 37 s, of which 55,816 failed, and 4,355 of 22,500 segments were incomplete.
`Convict` was 27% of the ledger's profile, nearly all of it signatures. Three things fed each other:

- Each of 100 gateways filed each verdict, and a cheat has several.
- A call that waited 250 ms for the leader went on to the followers, every 20 ms. [That has its own entry](../ledger/retry-budget.md).
- A follower verified three signatures before it said that it was not the leader. So the nodes that had to hold the next election were the busiest.

## Options

| Who files if the referee does not | Calls when all is well | When the ledger is slow, or has been down |
|---|---|---|
| Nobody | 1 | A referee that is cut off convicts nobody. That was the bug that made every gateway file |
| The referee names a gateway, and then another | 1 | Nobody files if the referee dies after it has told them |
| Each gateway after a delay by its rank, all within 3 s | 1 | After 3 s of trouble every gateway is due, and all file at once. Not built, for that reason |
| **Each gateway after a number of its own reads of the ledger, by its rank** | 1 | No read ends, so no turn passes. After an outage the turns go on from where they were |

A read is linearizable, and costs about what a commit does. So the turns slow down exactly as the ledger does, and each sees the outcome of the one before.
The gateway that had the dispute goes after two reads, one other after three, four after four, sixteen after five, and so on. I first doubled at each turn, which put the last of 150 at 2.5 s. `TestFewGatewaysFileAVerdictHoweverSlowTheLedgerIs` has 150 gateways with four verdicts each:
at most 5 calls, with a ledger that answers in 10 ms, in 2 s, or after a minute.

The gateway's own ban used to last until its call had been answered, and 5 s more. It now lasts until its registry shows the ban, or is newer than a final refusal.
A ledger that is paused after a restore used to count as a refusal, and no longer does.

The disputing gateway learnt from its call's answer whether the conviction was for its output, and so whether to deposit that. The conviction now comes with the worker's record in `Sync`.

## What each part gains

| Change | Gain |
|---|---|
| Turns | `Convict` calls for each of 16 cheats, with 10 gateways: 14.7 before, 2.1 after. With 100: 3,660 before, 3.6 after |
| The referee files one verdict for each segment, and one at a time for each cheat | A cheat is often caught on four renditions at once. Not measured apart; it is in the 2.1 |
| A follower redirects before it verifies | A failed call costs a call, and no longer three signatures on top: about 0.2 ms in that profile |
| The leader answers a verdict that it has noted from a read | No signature and no log entry. It matters only when gateways do file |

## What it costs

- If the referee is cut off, the conviction comes up to 0.5 s later, or up to 1.75 s if only the last of 150 gateways can reach the ledger.
  A gateway that heard the verdict has banned the cheat meanwhile. One that did not, and that then loses the ledger too, has 9 s of [the ban's budget](verdicts.md#tasks-that-arrive-after-the-ban) to add.
  So P7 has 0.5 s to spare in the usual fallback, where it had 1, and can be missed by 0.75 s if all of those faults come together.
- A verdict that the ledger refuses for good, such as one that was overturned, is still filed once by every gateway, over 1.75 s. Nothing tells the others of a refusal.
- The referee still files one verdict for each segment, also against a convict. After an absence it has a backlog: 7.2 calls for each cheat after 12 s. To skip them would save little,
  and a gateway that was cut off could then convict a worker again, after an overturn, for a segment that the ledger had never noted.
- During elections a call is tried on several nodes. With the ledger starved of CPU, runs had 4.7 to 10.1 calls for each cheat.

## A verdict's way to the ledger

A referee writes its verdict to `worker.dir`, waiting at most 0.5 s for that disk, and keeps it there until the ledger has it.
If the ledger does not show the ban, gateways file it in turns, within 2 s. One that cannot reach the ledger passes it to the others, both directly and, under its signature, through its workers.
A gateway that missed the verdict reads bans four times a second.
