# Following the deployment guide under systemd

## The problem

The guide had been tried only with stand-ins for `systemctl`, `useradd` and `chown`. The units had never run.

## Method

Each machine of the guide was an emulated Debian guest with one core and systemd as PID 1, on a network with no way out.
A script took each command block from the guide in the release archive, and ran it as root on the machine that the guide names.

| Pass | Guide | Guests |
|---|---|---|
| First | The first version's | Debian 12: administration, four ledger nodes (one the replacement), two gateways, a referee, two workers |
| Second and third, each from a clean image | Corrected | Debian 13: the same, with three gateways |

Each operator made its key on its worker's guest, and the broadcaster shared the administration guest. Two things were not as in the guide:

- Host names ended in `.local`, so Caddy signed its own certificates. Getting a public one is untried.
- The network was made with ffmpeg, and workers and the referee passed its self-test inside their units. But emulated ffmpeg missed
  nearly every deadline, even at 64x36, so the network was then switched to the builtin engine.

## What was wrong

The first version's steps 1 to 7 ran without an error. The faults were in what they left behind.

| Found | How it showed | Now |
|---|---|---|
| The guide's Caddyfile logged stream keys, which the guide itself forbids | An upload to a stopped gateway put its path in Caddy's error log | The log drops the path |
| Debian 12's Caddy fails slow segments | `too many 1xx informational responses` and a 502, after 3 s. The publisher then sent the segment to the other gateway too | The guide asks for a build by Go 1.24 or later |
| Two gateways cannot be restarted without refusing segments | `no other gateway took a copy` for as long as the other was down. Only the publisher's 6 s of retries hid it | The guide asks for three |
| A child that was killed for lack of memory stopped the whole worker | A process that outgrew the unit's memory gave `Failed with result 'oom-kill'` | `OOMPolicy=continue` |
| `worker join` ran its self-test within the ledger's `--timeout` | `failed its self-test: context canceled` on a slow machine | It runs before the timeout starts |
| The restore failed as written after a node had been replaced | It named the first members, and then the ledger nodes' `network.json` was stale. It also never said to copy the backup | One `MEMBERS` variable, and the missing steps |
| The units left much open | `systemd-analyze security` gave 5.0, "medium" | 1.5, "OK", with a filter on system calls |

The guide also lacked a broadcast to prove the set-up, a worker's restart, where a worker keeps `network.json`, how to end a removed
ledger node, SRT's kernel setting and port 80. `systemd-analyze verify` had no complaint, before or after.

## What held with the corrected guide

One channel was on air through Caddy, and `tombola verify` passed after each row.

| Step | Seen |
|---|---|
| Rolling restart of all nine nodes | Each drained and exited cleanly. The publisher lost nothing |
| `kill -9` of a gateway, then a reboot of a ledger node, a gateway and a worker at once | The rebooted nodes drained at shutdown, and all came back by themselves. The second pass lost nothing. In the third, the publisher warned once of a segment that was refused or incomplete; its log was not kept, so the cause is unknown. All the guests shared three busy cores |
| A wiped ledger folder, then a ledger node replaced at a new address | Nothing was lost |
| A restore onto other members than the backup's | The channel went on air again with its old stream key |

With segments that took the whole 6 s, Debian 13's Caddy caused no resend.

## Upgrading from the first version

This used plain processes on one machine, with ffmpeg: three ledger nodes, three gateways, a referee, three workers and two channels from
old publishers. Rounds lasted 0.5 s, so that books were drawn between mixed versions. Each node in turn went from 71b815b to 0deb85a, and
then one publisher. After each, the old and the new `verify` and `status` ran, and a viewer read every gateway's playlists throughout.

| | |
|---|---|
| Segments seen | 92, with no gap and no entry that changed |
| From a node's stop signal until it was ready again | 0.5 s at most |
| Money | Wins were paid all along, nobody was convicted, and escrow was empty at the end |
| The old build on an upgraded ledger folder | Panics |
| The old build, restored from the backup made before the upgrade | Both channels on air and verified, with the same worker folders |

The run was short, so no old ledger node fell far enough behind to need a new one's snapshot.

## Choices

- **The limit on 102s.** Go before 1.24 allows five interim responses. A gateway could stop at five, but the publisher would take the
  silence for a stall and leave anyway, behind any proxy. Sending them more rarely would slow every failover. So the proxy has to change.
- **`ProcSubset=pid` is left off.** Go reads its listen backlog from `/proc/sys`, and the process metrics read `/proc/stat`.
- **One user for all roles** keeps the install to four lines, and so the guide asks for a machine for each node.
