# Delivering events

## The problem

Ends of broadcasts were kept by the playlist group until delivered. Starts were sent from a gateway's memory when it admitted a connection. So a start was lost after 3 s of failures,
was sent for a stream whose first segment was then refused, and was sent again whenever an encoder moved in a rolling restart. `Webhook-Id` was random for each attempt.

## When has a broadcast started?

| Moment | Why not |
|---|---|
| Admission | Caps, funds and the format are judged on the first segment, later |
| The first position is taken | A refused segment takes a position too, so that it shows as a gap |
| **The first listing** | Taken. It is also when a viewer can first be sent there |

A broadcast that lists nothing gets no end either, so starts and ends pair up. One existing test expected an end for such a broadcast, and now lists a segment first.
A short broadcast can end while its only segment is on its way. The group remembers the end, and announces both at the listing.

A broadcast that replaces one on air is announced as `resumed`. Dropping the pair of events would have hidden the new number, which the next end carries.

The start command's flag was one byte, 0 or 1. It gained the value 2, so a released log replays as it did, and no format changed for this.

## Ids

A receiver that follows Standard Webhooks drops repeats by `Webhook-Id`, so one event must have one id at every gateway.

| Option | Result |
|---|---|
| Hash the ids of a batch of up to 500 | Built first. It is stable over one gateway's retries, but a gateway that takes the notices over cuts a longer batch, and a conviction is batched with each gateway's own gaps |
| Have the group fix where a batch ends | Not built. It covers notices, but not convictions or funds, and it changes a stored format |
| **One event in each request** | Taken. The body is still an array, so receivers need no change |

One at a time, the 600 ends of a lost gateway would take a minute at 100 ms a request. So up to 32 requests are open at once, no two of them for one channel's notices, which keeps their order. By arithmetic that is 19 rounds, or 2 s.
Only the requests that failed are made again.

After a restore, broadcast numbers and positions repeat. Ids then get the time of the restore as a suffix. A broadcast's nonce would have served for broadcasts, but not for gaps or convictions.

## Backing off

The gateway's queue and each of its playlist groups have a sender. They share the time that the service has asked for, or five senders would each obey `Retry-After` alone. Gateways do not share it, so a service hears once from each.
At first they shared their own backing off too. That took a second clock and 67 more lines, to spare a failing service four requests in 8 s.
A 410 stops that gateway until it restarts, and the notices stay in the ledger.

## Secrets

A URL without a secret now stops the gateway at its start. Signing with the gateway's own key would have needed no setting, but each receiver would need every gateway's public key.
