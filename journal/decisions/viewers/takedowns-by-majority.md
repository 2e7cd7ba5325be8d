# A takedown needs most gateways, and so does serving in an outage

## The problem

A gateway with a lapsed copy guessed whether the ledger was dead or only out of reach. Each wrong guess served a deleted channel.
