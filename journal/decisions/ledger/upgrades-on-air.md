# Upgrades on air, and naming a mismatch

## The problem

[The active version](active-version.md) let two releases work together, but staff had no command to raise it, and could not see what each node ran.
A node with no version in common failed its handshake before either end knew the other's name. `status` could only say that it did not answer.

## The design

- **A node's release is in its TLS certificate.** So every link tells both ends, whatever its protocol, and after the encryption starts. Released programs ignore the field.
  A worker can claim anything, so a name is kept only if it is short and plain.
- **Every client offers one last ALPN name, which every server accepts.** A mismatch then finishes its handshake. The client names the server's release in its log and on `/readyz`.
  The server remembers the client's, with its certified name, for 30 s. That also covers a gateway that exits as too old, and a referee that is restarting.
- **`upgrade finalize` takes no number.** It raises to the highest version that any node knows, so staff's own program may be of either release.

## Options

| Option | Judgement |
|---|---|
| The release as one more ALPN name | No. The hello is not encrypted, and it tells only the server |
| Note failed handshakes by address | No. Any stranger could raise an alert |
| Ask each node for its release | No. Referees and workers have no open port, and a gateway that cannot join serves nothing |

## What was measured

`scenarios/upgrade.yaml` is `base`, with all 3 ledger nodes, 3 gateways, the referee and 160 workers restarted in turn, three times: up, back and up again. It then finalizes.
`upgrade-kills` is a small one in the test suite, which also kills or wipes a node at each step. Each was run once, on a busy machine.

| | Segments | Incomplete | Stalls | p99.9 until listed |
|---|---|---|---|---|
| `upgrade` | 60,000 | 0 | 0 | 265 ms |
| `upgrade-kills` | 3,000 | 0 | 0 | 574 ms |

Both audits were clean.

The lab's encoders redial and its players retry, and ffmpeg does neither. So `TestFFmpegStaysOnAirThroughAnUpgradeUnderLoad` adds eight real encoders and eight real viewers to `upgrade`, behind the manual's HAProxy.
It replaces the three ingest processes at each of the three steps, gives each generation one RTMP and one SRT encoder, and compares every decoded picture with what was sent.
The audit needs each source as the lab sent it, so it skips those eight channels and their account's books. The workers are the lab's, which pass real video through.
At 15% of the load, on four busy cores, all 16,320 pictures came out and no encoder was dropped. The longest wait between two pictures was 3.9 s, where 2 is usual and over 4 counts as a stall.

## What went wrong

At first any ledger node refused a gateway that was too old. If that was a follower, the leader never saw the gateway, and `status` went on showing the release that it ran before. Only the leader refuses now.

A check from outside, with real encoders and recorded channels, found two more. `finalize` went ahead while a recorder of the old release was down, and that recorder then came back and took channels.
It now waits for every recorder that the leader knows of, and a recorder that is too old exits as a gateway does.

## Limits

A referee that has been down for over 30 s does not hold up `finalize`. When it returns, `status` names it as too old.
A ledger node that is too old for its own log may stop before it dials anybody. Only its log then has the cause. The test first expected `status` to name it, and failed by chance.
