# Parts stayed off long after the ledger was back

**How it showed.** All three ledger nodes were killed for 7 s under seven low-latency channels. Four had no parts for 32 to 36 s, and the others for 16 to 18 s.

**Cause.** The channels' health and the gateways' logs show three stretches.

| | |
|---|---|
| 7 s | The outage |
| About 10 s | Gateways work off a backlog at 1.6 times real time. Those segments are whole before their turn, so they have no parts |
| The rest | One gateway said that workers were too busy to check parts in time. That lasts a minute, and ended sooner only because the gateway was killed |

A segment that waits for the ledger, or is resent, asks workers for several parts at once. A resent one is also checked in full. Its checker has to catch up, misses the hold, and counted as late. Four such among a channel's last eight checked segments turn its parts off.

The record does not say which four they were. Workers had been paused twice in the minute before, and those checks were truly late.

**Wrong guess.** That referees were thought to be behind. That rule already leaves out a wait for the ledger.

**Cure.** A segment whose first two parts were asked for at once counts neither for the fall back nor for the hold. The look back still reruns for its late checks, so cheats gain nothing.
`TestSegmentsThatWaitedForTheLedgerDoNotEndTheirChannelsParts` fails without that.

**What stays.** The backlog's pace, which keeps a recovering fleet from being swamped.
