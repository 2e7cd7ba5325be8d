# All of Kestrel at real sizes

## The question

On 155 machines, `0855db6f` left 71% of `kestrel-peak`'s segments incomplete. Its [traffic to the ledger](../ledger/many-gateways.md) has since been redesigned, and one machine shows that this no longer grows with the number of gateways.
But one machine cannot move the 200 Gbit/s that 6,000 channels of 6 Mbit/s need, or hold their 300 GB. So:

1. Is every segment whole at that size, through the loss of a gateway, the ledger's leader and the largest operator? If not, what gives way first?
2. If so, do 60,000 small channels cost no more for each job than 6,000? Their gateways alone need about 120 cores.
