# Intake has one exit

## The problem

Only a segment that was cut, and refused with an error on a list, was kept. Each new way to refuse video was a new way to lose it: six bugs had that cause.

## What was built

- A stream's segment leaves by `courier.exit`, unless it was listed with its picture. One that is never submitted leaves by `keepUnsent`. No refusal is looked at but a want of funds, since [a recorder judges by dates](dated-orders.md).
- An upload that is refused uncut is cut by the gateway that holds it. That first asks the playlist group whether a retry was listed.
- Two gateways may keep the same file. Each part has a number that names it, and a recording takes one.

| Option for a refused upload | Why not |
|---|---|
| Give it a gap first, and keep it there | In an overload that is more work for the ledger, and in an outage it cannot be done |
| Copy each file to a recorder on arrival | It would save the files of a gateway that dies, for twice the traffic at all times |
| **Keep it with the position that the record suggests, or with none** | Built |

A malformed upload is not kept. Nor is a segment that is refused for want of funds, unless its broadcast was listed in the last five minutes.
I first kept those too, if the broadcast had begun. An outside test showed that an account which could not pay for one segment then had all its uploads stored, since ffmpeg reads no answer.

## Costs

- A refused file stays in memory for at least 6 s more, while its retries may come.
- A retried file can be both listed and kept, if its first gateway cannot ask the playlist group. That is about 1 frame in 1,800 of the simulation's, which is nearly all faults. I chose twice over never.
