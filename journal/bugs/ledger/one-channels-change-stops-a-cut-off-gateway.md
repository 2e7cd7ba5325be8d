# One channel's new key stopped every channel of a gateway that had lost the money group

The design of cells had left this open. If the money group reached the cell and not its gateways, any takedown raised the cell's floor, which was one number. No gateway got a lease after that, for any channel.

The money group now names the channels that a change concerns. The cell keeps a *closing* for each, and sends it with every lease on an older copy. The gateway refuses that channel alone, as it would with no lease, and says that it has heard.
A change to an account names its channels. So the call also returns sooner: in under a second, and not after the lease's 5 s.

The floor still rises for the revocation of a node's key, a retired engine, an account of over 500 channels, and past 1,000 closings. Each of those stops such a gateway, as before.
Closings are dropped as the floor passes them, which takes 5 to 11 minutes in calm.

`TestAChangeToOneChannelStopsNoOtherAtAGatewayThatHasLostTheMoneyGroup` shows it. So does a story of the cells' simulation, which also catches a gateway that ignores closings.
