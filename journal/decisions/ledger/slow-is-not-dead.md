# A slow money group is waited for

Code: `internal/ledger/playlink/leaders.go`, `internal/gateway/registry/cell.go`, `internal/ledger/client/router.go`.

## The problem

A gateway could not tell a money group that is slow from one that is gone. Three timers took it for gone, and each gave the same busy nodes more to do.

| After | A gateway | With 100 gateways, a second |
|---|---|---|
| 250 ms with no answer to a call | Asked the other nodes, which all named the leader | Up to 400 more calls |
| 550 ms with no answer to `Sync` | Read the cell eight times as often, and bought books and registered tickets there. The cell committed those, and then handed them to the money group, which committed them again | 350 more reads. One run of `many-gateways` made 7,693 `UseStandby` calls with no outage |
| 2.5 s | Asked every other gateway to be its witness | 8,000 questions |

## The design

A node's heartbeat on the playlist link now says whether it leads the money group. Heartbeats come from a timer, and wait behind no call. And a call link on which an answer is overdue brings a sign of life every 250 ms.
While a gateway has heard both within 800 ms:

- a call that is open at that node asks no other;
- the cell and the witnesses are left alone, until the gateway's lease has 1.5 s left;
- the money group counts as up in the gateway's health, so no sender is sent to another gateway that would find it as slow.

A leader that dies closes its link, and one that loses its majority says so at once. Both are taken for gone after 550 ms, as before. One that is frozen or cut off takes up to 800 ms.

A node of version 8 does not say that it leads, so it is treated as before. So is the money group of a gateway whose cell has nodes of its own. That gateway has no such link, and its standby takes work away from the slow nodes.

## Options

| Option | Why not |
|---|---|
| Wait 3 s in every case | A listing waits for its tickets to be registered, so each real outage would begin by stalling every viewer |
| Have the cell's answer say whether the money group has a leader | It takes the extra reads to find out, and says nothing of whether this gateway can reach that leader |
| Ask the kernel whether the request was acknowledged | A node without a majority acknowledges too |

## A wrong guess

I first went by the heartbeat alone, since both links lead to the same port. `TestGatewayThatIsCutOffPassesItsEncodersOnAndSendsUploadersAway` cuts only the call link, as a firewall that forgets one connection does.
The gateway then took the group for slow for 3.5 s, kept an upload that it should have sent away, and made a gap of it. The signs of life mended that. They also stop a slow node's callers from dialling it again after 6 s.

## Runs

`money-outage`, without waiting for its draws, and `zone-lost` met every target with a clean audit, in one run each. `kestrel-peak` on 155 machines, whose money leader is paused for 10 s, made four `UseStandby` calls in all.
In a real outage each gateway still asks all others to be its witnesses.
