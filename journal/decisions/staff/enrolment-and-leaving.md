# Nodes enrol with tokens, and leave without losing their names

A platform's load changes several times over each day. At `6ed46092` a new gateway needed `network.key`, a stopped one kept the
network "at risk" until its name was revoked for good, and SIGTERM to an ingest process dropped its encoders in 0.2 s.

## Enrolment

| Option | Why not |
|---|---|
| Issue keys ahead, and keep them in a secret store | It works, but every key that might be needed exists all day, and a count or an expiry cannot be enforced |
| A token that is a statement signed by the admin, with no state | A count needs state, and so does revocation |
| An intermediate key that signs certificates | Every verifier, players included, would need chains |
| **A secret whose hash, roles, count and expiry are in the money group** | Chosen. Ledger nodes already hold the network's key, and sign gateways' run certificates |

The node makes its key, and the ledger certifies the key of the TLS handshake. The certificate is the same as one from `network issue`, so no
other node, no player and no format changed. The token carries the network file, so it is the only thing that a machine is given.

- **A count is of keys, not of names.** Counting names was tempting, since a set of pods would then never use its token up. But a "spent" token in
  somebody's shell history would still give out a key for a gateway's name. A node that keeps its key spends nothing when it comes back.
- **A token ends with its maker.** Otherwise a thief with an admin key leaves a token behind, and comes back as a gateway after the key is revoked.
- **A restore revokes every token.** A backup may lack a use or a revocation. Carrying both over holes and forks needed a new kind of clause for each. Making a new token is one command.
- **No token gives an admin's, a ledger node's or a cell's key.** Those are few, and they last.
- **The HTTP API has no tokens of this kind.** Its own tokens would then lead to a gateway's key, which sees every stream key.

A cost: `admin.key` can now lead to a gateway's key, which only `network.key` could before.

## Leaving

Leaving is a mark on the ledger's record, and no revocation. Ending the key too would need revocation by key, where today it is by role and name.
That list never shrinks, every gateway and cell holds all of it, and it would grow with each pod of each evening. So the key of a node that has left stays valid, until its name is revoked.

A gateway tells the ledger last of all: after its segments are handed on, its books are closed, its disputes are filed and its lease is given back.
If its books or disputes are not with the ledger, it stays listed as down, since its folder is needed. A report that was sent before cannot bring it back, because the mark is on its incarnation too.

**Takedowns.** The list of witnesses was already by link address, and changes one step at a time, so leaving adds no rule there. One case needed care:
the leader waits for the leases of *present* gateways' recent incarnations. A twin with the same name can outlive the one that leaves, so those of a gateway that has left count too.

**One gateway alone** lists nothing, though the others have left. Only `gateway remove` gives up the second copy. An autoscaler should not be able to.
At first the ledger hid those that had left from `status`, which then showed a lone gateway as up while it listed nothing. Now `status` gets them, and says that the network is down.

**It is not the default for every node.** A process cannot tell a restart from a scaling down. On a fixed machine staff want to hear that a gateway is down,
and an ingest process that drained for an hour would keep its port shut for that hour. So `leave_on_stop` follows `enrol.token`, and `drain_time` is 0 until it is set.

## Draining

A gateway's `drain_time` comes *before* the drain that it always had, and it works fully meanwhile. The other way was to stretch that drain, but it cuts
billing, slates and withdrawals short, which is right for seconds and wrong for minutes.

A draining ingest process does not ask Enhanced RTMP encoders to reconnect. It cannot tell whether their URL names a balancer or itself, and in the second case the request would drop them.

## Under load

On one busy machine, 48 ffmpeg encoders sent 1 Mbit/s each by RTMP, to the builtin engine with the default window. Gateways and ingest processes went from three to six, and then three of each were stopped at once.
Those gateways carried about half of the channels. A viewer of each channel fetched one of its oldest listed segments every second.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A new gateway, from its start with only a token to its first listed segment; slowest of three | 1.30 s | 1.39 s | 1.32 s |
| Gaps, of 1,752 segments; failed fetches; encoders dropped | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| p99.9 of the wait in the last minute, at the gateways that stayed | 25 ms | 25 ms | 54 ms |

Each gateway had left 5 s after SIGTERM, of which 3 s were its `drain_time`. `status` ended healthy each time.
