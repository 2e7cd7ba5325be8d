# A verdict acts at once

Replaced in part by [one conviction for each cheat](one-conviction.md): gateways no longer all file.

## The problem

A referee filed a conviction before it answered a dispute, so that its death could not lose the finding. That tied every dispute to the referee's own way to the ledger.
With referees cut from a healthy ledger for 20 s, two caught cheats got 179 jobs after their 10 s, the last at 18.7 s. And 276 segments lost a rendition, because the referee's
output is what a disputed job lists.

## Options

| | Covers | Leaves |
|---|---|---|
| Answer first, and file in the background | The lost renditions, and the gateway that asked | Every other gateway, until the referee is back |
| The gateway that asked files it too | A referee that is cut off or dies | That gateway and the referee both cut from the ledger |
| **The referee tells all of its gateways; each bans and files** | Any gateway that can hear the referee or the ledger | Nothing: one that hears neither stops dispatching in 5 s, and any that hears both files it |

Referees already dial every gateway, so the third costs one small frame for each, and a repeated call that the ledger answers from its record. A link that is made
while a verdict is unfiled is told of it too.

A gateway's own ban used to be a minute's quarantine. It now lasts until the ledger has answered, and 5 s more. By then every view that is fresh enough to dispatch
under has the conviction. So a conviction that staff overturn, or that the ledger refuses, is lifted without a timer of its own.

Only gateways and referees may file. A referee's receipt for a spot check is public, in the proof, and comes from one run where a verdict needs two. The ledger cannot tell them apart.

## Tasks that arrive after the ban

After a 16 s cut of a gateway, banned workers read tasks 27 s past their ban. The guess was TCP, and a test with a socket filter confirms it: a frame that is
written into a partition arrives when it heals, even if the sender has closed its socket meanwhile. Both halves need a cure.

- `TCP_USER_TIMEOUT` of 3 s ends a link whose data goes unacknowledged.
- `SO_LINGER` of 0 stops the kernel from retransmitting for a socket that is closed, or whose process is dead.

The 10 s are now 5 for the view of bans, 1 for a task to leave, 3 for retransmission, and 1 to spare. A task had 4 s to leave before.

Neither option is set at the worker's end. There it would throw away earned results whenever a gateway paused for 3 s. An idle worker would then not notice for 15 s
that its link was gone, so diallers probe after 2 s of silence.
