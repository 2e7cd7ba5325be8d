# Whom the console blames

Replaced in part by [blame by recorded cause](blame-by-recorded-cause.md).

## The problem

The console named the wrong party in three plain cases, and was silent or wrong in four more. Each had its own cause.

| It said | Because | Now |
|---|---|---|
| A dead gateway: "Its encoder has stopped sending" | No gateway had a recent segment, which is also what a dead encoder looks like | Each gateway reports the newest position that it decided for each channel. If none that answers knows the playlist's last ones, and one has failed, the channel was there |
| A dry account: "Its uplink stalls" | Refused segments make the next ones late | Lateness is not counted for 36 s after a refusal |
| A crashed encoder: "Degraded" | Any error that was no known refusal had the kind `unavailable`, and every gap in a playlist was the network's | Such an error is `broke-off`. A gap is the network's if a gateway says so, or one has failed |
| The wrong account runs dry first | Every channel was priced as 720p30 | The price of what it listed in the last minute |
| One worker of four dead: "Healthy" | The alert needed half | One in 20. An alert for any one would never clear among 800 |
| Full ledger disks: "Healthy" | Nobody asked | Under a fifth and under 10 GiB. A share alone alarms on a terabyte, and a size alone on a small test disk |
| No quorum: 15 s of silence, then "a change may have been made" | A read waited as a change does | It gives up once no node has known a leader for 2 s, and prints the nodes |

## Options for spending

An account's `paid` moves only when a ticket wins, which is too lumpy. The ledger's usage for the newest hour is exact, but takes up to an hour to follow a change of source.
Gateways already kept each channel's last 30 segments, so the price went there.

## Wrong guess

The first message for a lost gateway named every gateway that had started in the last minute, since one that restarts has forgotten its channels. A screenshot of a new network showed it naming all three.
It now names those that do not answer, and the young ones only if all answer.

## Which gateway a URL names

The ledger calls a gateway absent after 30 s, and until then URLs named it. Shortening that would move workers about at each pause. So whoever hands out a URL asks the gateways first, for at most 500 ms,
and remembers the answer for a second. That only mends new URLs. The real answer is a name that outlives any gateway: `ingest_host` and `cdn_url`.

## On a running network

With only the demo on air in `tombola dev`, `status` showed a frozen worker after 2.7 s and a frozen referee after 2.2 s, in one run each. Without a quorum it answered in 2.1 s.

The first test of the dry account passed on the old code. The false stall appears only when segments are taken again after refusals, so the test now funds the account and waits for that.
