# The money group keeps a payout until the webhook has its event

## The problem

`withdrawal.unlocked` tells staff to pay. It went from the money group's list, through every gateway, to a playlist group's outbox, and from there to the webhook.
Nobody told the first what the last had done. So each stage kept a fixed number for a fixed time, and three outside tests each found a way to lose or hold up an event.

## Options

Only the last was built. The others lost on reading.

| Option | Why not |
|---|---|
| Mend each stage: compare ids, give each withdrawal a lane, refuse a report when the outbox is full | The list still drops its oldest, and the outbox remembers only 16,384 reports. A gateway that restarts repeats a day's payouts, in every cell |
| Also keep a cursor in the money group, which moves once a playlist group has the notice | My first plan. A restore does not bring such notices back, and a lost cell takes its own along. Today's repeats hide both, and the cursor would have ended them |
| **The money group keeps each payout until a gateway says that the webhook took it** | One owner for the fact, in the group that a restore replays in full |

## How it works

- A gateway with a webhook asks the leader every 5 s, and at once while events are taken. It gets up to 32, posts them, and brings the answers with its next call.
- Those that were taken leave the state in one entry. Who has which, and the pauses after refusals, are in the leader's memory, by the outbox's rules.
- A payout is dropped only if no gateway has tried any for a day of rounds. Without that, a network that has paid from statements for years would be told of them all when it got a webhook.
- Payouts that unlocked at version 8 go the old way. That code can go with version 8.

## Costs

- One more read for each gateway every 5 s, and one entry for each 32 events. Before, each event took a command from every gateway.
- A waiting event takes about 60 bytes of each snapshot. There is no limit but that on withdrawals, whose ids are kept for ever anyway.
- A new leader may try a refused event before its `Retry-After`, once.
