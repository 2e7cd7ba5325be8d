# A takedown needs most gateways, and so does serving in an outage

Code: `internal/ledger/witness`, `internal/ledger/copies.go`, `internal/gateway/peers/witnesses.go`.

## The problem

A gateway acts on its copy of the ledger for 5 s, and [a takedown waits that out](changes-wait-for-gateways.md). But listed segments must also be served while the ledger is down.
So a gateway with a lapsed copy guessed whether the ledger was dead or only out of reach, from its peers' ages and from idle connections that showed a ledger node's exit. Each wrong guess undid a takedown that had reported success:

| Case | At `6ed46092` |
|---|---|
| The ledger loses its quorum during a deletion's wait for a paused gateway | That gateway serves the channel for the whole outage |
| A gateway's `network.json` is one replacement old | It takes two exits for a lost quorum, and serves |
| All gateways are cut off from a living ledger together | All serve the channel, and take a revoked key |

Earlier entries said that the third could not be fixed. That assumed that a deletion must always report success.

## The design

The ledger keeps a list of gateways, the witnesses. One function, `enough`, says whether some of them can stand in for the ledger. A gateway calls it on those that have answered it in the last 5 s, and the ledger on those that may lack a takedown.

| Witnesses in touch with each other | Serve for | So if they are silent, a takedown waits |
|---|---|---|
| Under half | 5 s, their own leases | 5 s |
| Exactly half | 12 s | 12 s |
| Most | 10 minutes | 10 minutes. The call says "made, but not confirmed" after 13 s |

- **An answer says which channels were taken down, and which keys revoked.** The asker refuses only those.
- **An answer is a promise for 5 s.** The witness tells the ledger the oldest version at which it has lately answered, and counts as lacking all after that. A restarted witness assumes that its predecessor had just answered. In calm nobody asks, so takedowns cost what they did.
- **The list changes as in joint consensus.** A takedown needs both the list and its former until the former's members know of the change. A silent gateway is dropped after 30 s.
- **A witness is a link address,** and not a name. A process that restarts in place proves that the last one is gone. A second one with the same key elsewhere does not.
- **A gateway that stops says so,** and holds nothing up.
- Only deletions, turns to private and revocations need the witnesses. A gateway with a lapsed copy admits nobody, dispatches nothing and serves no recording, so leases are enough for suspensions, stream keys and caps.

## Options

| Option | Why not |
|---|---|
| Fail closed after 5 s | Every outage ends all viewers and all links between gateways |
| A plain majority on both sides, for ever | With two gateways, one death stops both takedowns and serving in an outage. A majority that is lost for good stops takedowns for good, and so does halving a fleet |
| One of two may serve alone for 10 minutes | It keeps P9's letter best. But then each death of one of two gateways, which is common, fails every deletion for 10 minutes. The gain is a dozen seconds of video that no playlist can name any more |
| A witness says only whether it knows of any later change | Reads are 250 ms apart. At one deletion a second, a quarter of outages would begin with a change that some gateways lack, and those would serve nothing |
| Count the gateways that the ledger calls present | Three that are cut off are absent after 30 s, and the rest then confirm what those three still undo. The simulation shows it as "the former list is not counted" |
| Any one other gateway will do, and a takedown needs all but one | It needs no list. But two deaths in a hundred stop takedowns |
| The ledger waits 5 s after the last acknowledgement, in place of promises | Every revocation would take 5 s, and every deletion for 10 minutes after a crash |
| A revoked gateway counts as gone | It can be cut off with an honest one, and vouch for it |

Only the chosen one was built. The others were weighed by reading.

## Evidence

`TestNoConfirmedTakedownIsUndone` runs the real `Tally`, `Witness` and `Replace` on a simulated network. Networks of one, two or three gateways double and halve twice, under pauses, kills, stops, restarts, one-way cuts, splits, late messages, outages, and elections that leave the old leader running. Each process has a clock that is set at random, and runs up to 0.9% fast or slow.
After every step, no gateway may cover a takedown that was confirmed. Raft, the registry and HTTP are stand-ins there, and `e2e/` has the real ones. A gateway's `network.json` takes no part in any rule.

With 5,000 seeds, 284,701 of 585,560 takedowns were confirmed, and none was undone. The rest had too few gateways, since the faults are dense. Once the faults end, every network confirms again within the 10 minutes. The test's default is 200 seeds.
`TestPlantedFaultsAreCaught` takes out 15 rules, one at a time, and the simulation catches each. Ten show within 20 seeds. The rarest, a restarted witness that forgets its promise, takes about 300.

## What it costs

- The last of three gateways answers 503 after 5 s of an outage, even if the ledger has exited. One of two does so after 12 s. `6ed46092` served for ever if the ledger had exited, and for 5 s if it was silent.
- After 10 minutes without the money group, no gateway serves a segment by its old copy, or takes another node's key.
- Revoking one of two living gateways takes 12 s, and one of three 5 s, since a revoked gateway cannot acknowledge. Revoking the only one is not confirmed until another runs at its address.
- A gateway that cannot read the ledger asks each witness every 1.25 s.

| Lines, without tests | Before | After |
|---|---|---|
| The rules | 338: `lifeline`, `peers/missed.go`, `copies.go` | 402, in `witness` |
| Their plumbing: calls, the stored list, the registry | In the above | 369 |

The estimate had been 250 lines in and 300 out. Lists that change, promises and stops were not in it.

## What it leaves

- **Before version 8's `finalize`** the ledger could not store the list, so gateways that were cut off together for 30 s served a channel that was taken down. Since version 9 no ledger runs below 8: its first command raises it. That path is deleted, and with it the two others that waited for the same `finalize`: no source was kept, and a backup of the store brought withdrawn video back.
- **A withdrawal** cannot reach a majority that hears nobody who knows of it. See below.
- **A restore** brings the list that its archives had. A gateway of the old life that never hears of the restore is covered only if the list has not changed since.
- **A node still tells a revoked key its own state** if it reaches nobody who knows. It sees the same whether or not the key was revoked, and `status` needs that answer in just such an outage. No majority helps: the answer matters most when there is none.
- A machine that is frozen together with its monotonic clock wakes with leases that it takes for good.

## Withdrawals

A witness's answer first named only the channel of a cheat's one conviction. A cheat usually has several wrong outputs, and a gateway passed a verdict on only until its worker was banned.
So a gateway whose own witness knew that an output was wrong went on serving it through an outage. `TestAGatewayRefusesAnOutputThatOnlyItsWitnessKnowsIsWrong` showed that for 90 s.
An answer now names each output that the witness has learnt is wrong in the last 11 minutes, up to 256, and the asker answers 410 for just those. It then tells its own askers.

What is left cannot be cured. Take two runs. In the first, the ledger, the referee and a minority of the gateways die. In the second they live beyond a cut, and withdraw a segment.
The other gateways get the same messages in both, so they act the same. P9 has them serve in the first, so they serve in the second.

| Option | Why not |
|---|---|
| Hold the referee's call until most gateways know, as a deletion's is | That changes only what the caller is told. A deletion's video is served in just the same case, and its caller hears "not confirmed". No user is told of a withdrawal, by a call or an event, so nobody is told anything false. And the conviction must not wait, because of P7 |
| Serve nothing of a low-latency channel by a lapsed copy | It ends P9 for those channels in every outage, and a plain channel's output can be withdrawn too |
| Serve only outputs that no verdict can still reach | Any gateway can open a dispute later, so the cut-off ones cannot know which those are |

`TestGatewaysThatAreCutOffTogetherServeNoWithdrawnOutput` is marked for it. The bound is the 10 minutes for which witnesses count.

## Wrong guesses

- The first build dropped a stopping gateway from the list at once. A rolling restart of two then left a list of one for some seconds, and revoking that one was never confirmed. A test of stalled logs found it. A gateway that has stopped now stays for 10 s.
- I meant to let a gateway that alone is cut off serve on its peers' word. That is safe for deletions, but it would hide withdrawals that only the playlist has, so it still answers 503.
