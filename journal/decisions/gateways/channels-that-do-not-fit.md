# Channels that do not fit a gateway's copy, when the money group is out

Code: `registry/cellchannels.go`, and `addChannels` in `ledger/cell/server.go`.

## The problem

A gateway holds 8 channels for each MB of its memory, and those were the ones that had changed last. Only the money group could send it another.
Outside tests made 2,500 channels beside gateways of 256 MB, and killed the ledger. Every gateway that had had no viewer of a live channel then refused its tokens, its allowed origins and its recordings, and none took it over when its gateway died.
With the playlist groups dead too, such a gateway did not answer for a listed public segment.

## The decision

Two things, since neither is enough alone.

- **The cell sends a channel that the copy lacks,** from its mirror, while the money group is silent. That covers idle channels too: their recordings, and a new broadcast.
- **A gateway holds what is on air in its cell.** Every 2 s the cell names those channels to a gateway that has had to drop any. That covers an outage of the cell as well, and brings the secrets which a mirror lacks.

A copy must stay the ledger at one version, because the version that it reports releases takedowns. A mirror may be ahead of it or behind it.

| The mirror is | The danger | The rule |
|---|---|---|
| Ahead | The channel came to this cell since, and a key of its account was revoked before that, which no closing tells this cell | Send no record that changed after the copy's version |
| Behind | The gateway read a turn to private, dropped the record, and would get the public one back | The gateway tracks `lackedVersion`: the newest version at which anything that it lacks can have changed. The mirror must have that |

My first rule for the second row was that the mirror must have the copy's own version. But balances change that many times a second, so a gateway that read just after the mirror would get nothing for the whole outage.
My second was that the mirror must have the cell's floor. That misses a takedown which is under way: the gateway's version would release it.

| Option that lost | Why |
|---|---|
| Only hold what is on air | Recordings of idle channels, which are most of a platform's, would still be refused |
| Only ask the cell | With one cell, the usual outage takes the cell too |
| Ask the gateway that carries the channel | Nobody carries an idle one, and the first request after a failover has nobody to ask |
| Keep all records on the gateway's disk | It would delete the whole partial copy. But gateways have no disk, and each start would read every channel |
| Send only changes of the list of live channels | The whole list is 100 kB for 6,000 channels. A cursor would need state in the cell, and its repair after an election |

## Cost

Nothing for a gateway that holds all channels. Any other reads the list every 2 s. Making it now walks only the channels that wait for a time, and not every channel that the group has ever had.

## Left

- From a cell on nodes of its own, a channel comes without its SRT passphrase and its restreams' URLs. If it was idle when the money group failed, it cannot start by encrypted SRT, and is not restreamed until that is back.
- A broadcast that began within about 2 s of an outage of the whole ledger may be served only by gateways that hold its channel.
- Another cell's channel that did not fit gets 503.

## Tests

`TestWithoutTheMoneyGroupTheCellSendsChannelsThatDidNotFit` and `TestChannelsOnAirAreHeldThoughOthersHaveChangedSince`. `TestTheCellSendsAChannelOnlyAsItWasWhenTheCopyWasRead` is seeded, and fails if either rule of the table is left out.

On real processes, three gateways were restarted so that they held no channel, and the ledger was then killed. A private channel and one with an imported key went on air, and each gateway served those and an idle channel's recording. A first request took up to 160 ms.
