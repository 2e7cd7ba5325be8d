# What a late gateway asks of all the others

Code: `internal/gateway/peers/seen.go` and `poll.go`, `internal/admin/vitals/vitals.go`, `internal/ledger/playlink/relays.go`.

## The problem

`kestrel-peak` [collapsed on 155 machines](../measurements/where-the-time-goes.md#many-machines), though a tenth of it was whole. Within 8 s of the first late reads, a gateway's CPU rose from 0.65 to 0.98 cores, with a sixth more channels.
Among 48 gateways, one made gaps for a whole minute with only five channels, on a machine that stayed full. In a run that collapsed there, 27% of a gateway's CPU was TLS handshakes.

Four mechanisms answer a delay with more work, and the work of three grows with the number of gateways. Each was built and tested with 3 to 36.

| Mechanism | Fires when | Cost with 150 gateways, by reading |
|---|---|---|
| The [search for a listing](../../bugs/viewers/unseen-segment-needs-the-ledger.md) | A viewer's read is 250 ms late | Up to 149 questions, and 500 a second. It went on after the read had been answered. Each of its connections was then pinged three times a second for 30 s, and closed after 1 s of silence |
| [Witnesses](../viewers/takedowns-by-majority.md) | The money group is silent for 2.5 s | 149 handshakes at once, at each end, since the client had no connections yet |
| Questions about readiness | Four a second, and 16 or more in trouble | A timeout of 500 ms closed the connection, so each question to or from a busy gateway was a handshake. In calm, 45% were too: a peer's turn came every 37 s, and a connection was kept for 30 |
| Reads that pass the relays by | Two relays are silent for 250 ms | A subscription at the leader. A gateway that is late itself hears every relay late. With 48 gateways there were 131,000 such reads in 90 s, against 1,600 in a calm run |

## What changed

| Change | Gain by itself |
|---|---|
| A search ends with its last viewer. While the ledger is in touch, it asks only four gateways for its first 500 ms | For 30 reads that are 650 ms late, 120 questions. Before, all 149 were asked for each, as fast as the budget let them |
| A gateway that is slow itself searches at a tenth of the rate | Under 400 questions where a healthy one asks over 1,500 |
| A search's connections are pinged every 3 s, and replaced after 6 | A tenth of the pings, by calculation |
| Readiness goes round the gateways in turn, and witnesses share its connections, which are kept for 55 s | No handshake in calm or in an outage, up to about 200 gateways. Not measured by itself |
| A question that is given up goes on for 3 s, so that its connection stays | One connection for ten late answers, in place of ten |
| A gateway bears with its relays for as long as its own grace, up to 750 ms more | Not measured by itself |

The first two are from `TestReadsThatAreOnlyLateAskFewOfManyGateways`, and the fifth from `TestASlowGatewayCostsNoHandshakesButASilentOneIsDialledAgain`.

**The starved gateway was not avoided.** It read every answer after its 500 ms, so it took all its peers for silent, and itself for no slower than they. An answer now counts for up to 2 s, and a gateway that is short of CPU holds no silence against a peer.

## Options

| Option | Why not |
|---|---|
| Carry these questions on the links for copies, which are always open | They would wait behind media, and a gateway of the last release would still need HTTP |
| HTTP/2 for readiness, where giving up closes nothing | Only pings find a dead connection there, on 149 connections |
| Ask only as many witnesses as are needed | It halves the cost, and a silent one then costs a second round. Warm connections save more |
| A smaller budget for every search | In a real outage, a viewer's segment is found only by asking |

## Wrong guesses

- I first blamed the handshakes on readiness and witnesses alone. With only those mended, and [copies spread](passing-over-few.md), 48 gateways collapsed as before, and handshakes were still a tenth of the profile. The rest was the search.
- I took the 16 playlist relays for hot spots. They used 0.04 cores more than other gateways.
