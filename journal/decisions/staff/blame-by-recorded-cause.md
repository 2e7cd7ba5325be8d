# Blame follows from each recorded cause, and not from the order of tests

It replaces how [the earlier entry](status-blame.md) chose a channel's condition.

## The problem

Staff were told that the streamer had caused gaps which the network had caused. A model-run test found two cases:

- An encoder stalled for 5 s, and then all workers froze. `status` said `uplink stalls`, two gaps, and "healthy".
- An ingest process crashed, and its encoder came back. The channel said "input has gaps. Check the encoder" in 8 runs of 10, and its history said "None".

Reading for their causes showed a family.

| Cause | What else it did |
|---|---|
| One `switch` of 15 cases gave a channel one condition, and the network's state followed from that one | A silence hid the network's gaps too |
| A gateway reported only a channel's newest trouble | Damaged input, a broken connection or a wrong stream key hid whatever the network had just done |
| A lost ingest process was inferred from the channel's present silence, and never recorded | The evidence went as soon as the encoder was back |
| A trouble explained gaps only while it was younger than the playlist is long | A playlist stands still while its encoder is away, so after a long absence no trouble was young enough |
| Any dead gateway explained any channel's gaps, and one that had restarted explained none | Both were wrong, in opposite directions |
| Every gap that a gateway reported was the network's | A publisher that froze made the network "degraded" |

## Options

| Option | Verdict |
|---|---|
| Test gaps before stalls | It mends the first case alone. And a frozen publisher, whose stall used to hide its gaps, would degrade the network |
| Store each gap's cause in the ledger | Not built. The gaps in question are those that the ledger makes because no node spoke, so it knows no cause. It would also change the log's format |
| **Report every kind of trouble, give each its condition, and explain symptoms last** | Chosen |

## The design

1. A gateway reports each channel's newest trouble of every kind. Each has the position before which its gaps lie.
2. It remembers a channel's last four connections by the encoder's address. One that stopped together with its ingest process's check-ins becomes the trouble `ingest-lost`, for ten minutes. A process that exits in good order says last that it has no encoders.
3. A gap that the playlist had before any gateway had the segment has its own kind, `late-input`.
4. One table gives each kind a condition, and three lists say whose fault each condition is. A channel has all of its conditions, in `conditions`. Its row shows the account's first, then the network's, then the streamer's.
5. A silence, or a gap that no gateway made, is only a symptom. It is the streamer's if no record covers it.

| | Before | After |
|---|---|---|
| Conditions of a channel | 1 | All that hold |
| Troubles that reach `status` | The newest of each gateway | The newest of each kind |
| Cases whose order decides the blame | 15 | None. The order of three lists decides only which is shown first |

## Results

`TestNothingThatAStreamerDoesHidesTheNetworksFault` crosses six faults of the network with nine things that a streamer can do. `TestAGapIsTheEncodersOnlyIfNoRecordCoversIt` has 11 histories of one gap. Four tests in `e2e/consolecauses_test.go` check the words in Chromium.

One trace of `status` followed four channels, each sent a different way, through six faults: frozen senders, a gateway's restart, an outage of the ledger, frozen gateways, a frozen ledger, and dead senders. The network was degraded in the four that were its own, and healthy in the other two.

**Wrong guesses.**

- The first version took any current gap for a pause's if that gateway had paused within a minute. The trace blamed a frozen ledger on a pause of 55 s before. The gateway now dates that itself.
- The browser test still caught "Its encoder has stopped sending". A channel's page joins a fresh feed with a summary that is up to 4 s old, and only the summary knows of lost nodes. The page now says that the segment is overdue, until the summary has seen the silence too.

## The other wrong words

| It said | Because | Now |
|---|---|---|
| "Healthy", with one of two referees dead | Gateways only counted referees | They name them, and the ledger names those that it has ever heard. Referees have a table |
| "10 of 10 nodes", though `finalize` refused | Only `finalize` added the nodes that are down | Both use one list and one rule, and `status` names the nodes that hold it up |
| Healthy ingest processes were red while all gateways were frozen | Only gateways hear them | They are `unknown`. A gateway that wakes counts their silence from then |
| "Start the gateways", as the ledger came back | The advice was the same for any gateway that did not serve | One that answers is not to be restarted |
| A suspended account was "not spending", and its channel "off" | | Both are `suspended` |

## Costs and limits

- A gateway that dies takes its records with it. Its channels' gaps are put down to it only because the playlist reaches back to before their present gateway had them.
- A gap that the encoder makes while the network's gaps are still in the playlist is not shown separately.
- An ingest process of the last release does not say that its last encoder has left. If it exits within a second of that, the channel's history shows it as lost.
