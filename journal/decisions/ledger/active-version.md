# One active version for the whole network

## The problem

A leader wrote its own newest format, and an older follower panicked on it. Each of four links spoke exactly one version. So every upgrade was a full stop, and the only way back was a backup.

## The design

One number covers money commands, playlist batches and the links between ledger nodes and gateways. [The manual](../../../docs/internals/versions.md) has the rules.

- **The money group holds it,** as the version of its newest command. The command that raises it is simply the first of that version, so an old node cannot miss it.
  Playlist leaders stamp their batches from their own copy. That may lag, so a machine keeps the highest that it has seen.
- **A node says what it knows in its TLS hello,** as one more ALPN name that no server picks. So one table on the leader's port covers ledger nodes, gateways and referees, by any protocol.
- **A link's head may grow at its end.** Signed statements and the worker's link stay strict, since released workers are.
- **A machine that cannot read an entry returns an error,** and the node exits with the cause. Offline replays had ignored results, and now stop too.

## Options

| Option | Judgement |
|---|---|
| A version for each format | No. Staff would finalise one number anyway, and each pair would need a table |
| Gateways report their version in `StartRun`, and the money state keeps it | Not built. Ledger nodes and referees would each need another way |
| Protobuf on every link | Not built. Heartbeats and Raft packets are the hottest frames, and an optional tail gives what is needed. A nested value cannot grow that way, so commands, results and entries are protobuf |
| A next version behind a build tag | No. It needs hooks in the product. The test build is made from edits, as a developer would make them |

## What went wrong

At first only the playlist link told a gateway that it was too old. One of `0855db6f` cannot open that link, so it joined, was announced to workers, and said only that it was out of touch.
`StartRun` now refuses a caller that does not know the active version.

[Upgrades on air](upgrades-on-air.md) builds the commands and the test on this.
