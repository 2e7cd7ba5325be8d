# A gateway whose own link is full

## The problem

In `stutter-narrow` one of eight gateways suddenly has 27 Mbit/s each way, half of what it needs. Segments waited for seconds, and some became gaps though their outputs were ready.

The lab's link is a queue of 50 ms that drops what does not fit, like a switch's port. So nothing waits long in it. What hurts is loss: about an eighth of all packets, whatever they carry.
TCP sent each again after 200 ms, and doubled that with each further loss. The gateway's ledger connection fell silent for over 2 s.
The gateway then made it worse. It took its workers for stalled, and sent their sources again. It took its peers for silent, and sent each copy to the next one too. After 1.2 s it took them for lost, and copied 77 older segments again.

## The design

`internal/gateway/ownlink` reads the kernel's counts for each connection with a ledger node or a gateway. If most lose packets or queue, the link is full, and the gateway gives things up in turn.
