# Revoking keys, and keeping strangers out

## The problem

A role is a certificate that the network's key signs offline, with no expiry. A stolen gateway key could buy books on every account
for ever, and a stolen referee key could convict anyone. The ports that workers dial took any number of connections from any key.

## What a revocation names

| Option | For | Against |
|---|---|---|
| The public key | The name can be used again | The deployment guide deletes your copy, and the stolen machine has the other. It misses a second key of the same name |
| Short-lived certificates | Viewers would be covered too | Needs wall clocks, which no decision here may read, and the ledger up to restart anything |
| **Role and name** | Needs only what `status` shows, and covers every key of that name | The name is spent. A misspelt one revokes nothing |

The misspelling is the dangerous part, because it looks like success. The ledger does not know what was issued, so each node remembers who
has connected, and the command refuses a name that nobody has seen.

Removing a gateway is the same change. A separate removal would leave a valid key on a retired machine, and its next report would bring it back.

The list has no limit. The first version had one of 100,000, which a thief with an admin key could fill so as not to be revoked.

A revoked gateway's books are not cancelled. The ledger cannot tell a thief's tickets from those that honest workers earned.

## Where it is enforced

One server in `transport` judges each connection after its handshake, each request, and every open connection twice a second. Checks in each
protocol were the other option: there are five, and a sixth would be forgotten. TLS's `VerifyConnection` is too early, since Go calls it
before the client has proved its key, so the gate runs the handshake itself.

Outgoing links needed less than I expected. Nobody dials a gateway that the ledger does not name. But workers took any gateway's certificate at an
address, and the store believed the name in a greeting. Both now check the certified name.

## Limits that do not lock the door

Refusing newcomers at a limit makes a flood cheap: 2,048 idle sockets, renewed every 5 s, would keep every worker out. RTMP had this fault,
with 256 strangers for each address and 16,384 connections in all, so that 64 addresses sufficed. Now the largest origin loses its oldest
connection. Workers that have paid a bond leave the strangers' seats as soon as their handshake is done.

`BenchmarkFleetRestart`, three runs of three restarts on 3 cores:

| Strangers' connections a second | Until 800 workers are linked | Redials |
|---|---|---|
| 0 | 295, 257, 301 ms | 0 |
| 2,485, 2,360, 2,049 | 443, 481, 452 ms | 121, 120, 122 |

I expected no redials. They are what the rule predicts: two of the origins sit in the handshake, so the fleet's one address becomes the largest of three
at 683 seats, and loses the rest of its 800.

## Defaults that were wrong

Each was a caveat in the docs, or followed from one.

| Was | Is | Why not otherwise |
|---|---|---|
| A gateway that started after a ladder changed used the new one for the old broadcast | It reads the playlist's ladder once for each broadcast | The reply to Open comes after the funds are set aside, which needs the ladder, and would have changed the protocol |
| An encoder at a gateway without workers got gaps | It is refused at the start | The wait is 2 s because SRT callers give up at 3 s, and would see no cause |
| Profiles went to anyone who reached the private port | Only to the node's own machine | A password would have broken every scraper and health check |
| An ffmpeg upgrade under a running worker could get it convicted; under a referee, everyone else | Its files are compared before and after each run, and a change repeats the self-test | Stopping at any change would let one unattended update of libc stop a fleet |
| Two admin keys could each pay the same invoice | The leader files a funding under the key that already has ids for that record | A new rule in the machine would make old logs replay differently |
| `worker join` without `--rate` reset the rate | It keeps it | |
| Printed RTMP and SRT URLs assumed the usual ports, and could send a stream key to another program | Gateways tell the ledger their ports | |
