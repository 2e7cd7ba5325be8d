# One hearing for a spoilt segment

## The problem

On 155 machines at real sizes, half of all incomplete segments came in the 30 s after sixteen workers began to cheat, and 742 MB of evidence went to the ledger.
A trace of those seconds showed what one spoilt segment cost:

- Each rendition that differed had a dispute of its own. Results come one by one, so each started its own attempt, with its own copy of the source.
- The accused's other renditions were checked on a worker first. They differed too, 400 ms later, and only then went to a referee.
- Both parties' evidence for each rendition went to all five ledger nodes, over the link that the dispute needed.
- The referee ran each dispute twice, once beside the whole ladder: 4.5 core-seconds for a segment that takes 0.9.

## The change

A dispute waits up to 30 ms for the rest of its attempt's results. The lowest rendition that differs is disputed, and every other job that needs a check goes in the same attempt, as a plain run.
A plain run clears whoever agrees with it. A worker that differs is accused, and waits while a referee hears another accusation against it. A conviction then ends those too.
Outputs that viewers may have had keep a dispute each, since only a verdict withdraws them: those that were proposed, shown in parts, or sent to two gateways.

The ledger gets the claims at once, since they bar the bytes. It gets the evidence as soon as no referee has the dispute, or after 2 s.

| Option for the evidence | Bytes for a spoilt segment of 1.5 MB | |
|---|---|---|
| Every piece to every node | Up to 74 MB | Before |
| One piece for each party, to every node | 18 MB | The nodes' own pace already gave about this |
| The same to two nodes, which copy it later | 7 MB | Not built. Nodes would need a second rule for copying |
| **None while a referee has it** | 0 | Chosen |

| Option for the referee | |
|---|---|
| A dispute for each rendition, which share their second run | Not built. It takes as much CPU, and makes four verdicts and four withdrawals where one is enough |
| Cancel an accused worker's running tasks, so that they never become disputes | Not built. Whoever sends a damaged source could then take any worker's pay |

## What it costs

[Waiting for a ruling had been rejected](evidence-intake.md), since a gateway's death would free the cheat. A referee that has the source now rules without its gateway, and files the ruling itself.
So that takes the loss of the gateway's disk and of the referee, both within the hearing. The cheat's bytes then stay barred, and it is not convicted of them.
If only the gateway is lost for good, an honest party's claims for the renditions beside the disputed one stay open. Its jobs are checked for a minute, and its bond is held for a day.

## A wrong guess

I expected this to end the collapse. In the model it cut disputes from 90 to 26 while referees kept up, and changed almost nothing once they did not: 1,089 incomplete segments for 1,253.
