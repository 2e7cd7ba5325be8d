# Four more suspicions, tried on real processes

Each had one run, on four cores of a shared machine.

| Suspicion | The run | Result |
|---|---|---|
| Withholders kept 4.8% of their price, on too few cores | `cheats` with 1,100 channels for 70 s, about twice what the cores carry | They kept nothing. Two of 13,136 fetches needed a second try |
| Starved cores make earned tickets void, and buy a job three times | The same | None of 84,732 checks of P8 failed, or of 257,286 of P10 |
| Three breaches of P10 with dry accounts | `empty-pockets-small` with 500 accounts and five gateways, with its kills and its blackout | None of 251,841 checks failed |
| A ledger node that is behind takes a revoked referee's rulings | A node came back on a disk from before the revocation, with no quorum. The revoked key cleared every open dispute there | **Real in f416694f:** the node took them, and the cheat was never convicted. [Fixed since](../staff/old-disk-gives-video-to-a-revoked-key.md): it answers 503, and the cheat is convicted |

The first three did not come back. One run does not show that they cannot.

Usage across an hour's end was tried later, with 20 uploads in real time. Ten were answered in each hour, and each hour shows 20 s and half of the price.
