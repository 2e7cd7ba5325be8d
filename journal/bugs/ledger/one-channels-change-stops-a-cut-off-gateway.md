# One channel's new key stopped every channel of a gateway that had lost the money group

The design of cells had left this open. If the money group reached the cell and not its gateways, any takedown raised the cell's floor, which was one number. No gateway got a lease after that, for any channel.

The money group now names the channels that a change concerns. The cell keeps a *closing* for each, and sends it with every lease on an older copy. The gateway refuses that channel alone, as it would with no lease, and says that it has heard.
A change to an account names its channels. So the call also returns sooner: in under a second, and not after the lease's 5 s.

The floor still rises for the revocation of a node's key, a retired engine, an account of over 500 channels, and past 1,000 closings. Each of those stops such a gateway, as before.
Closings are dropped as the floor passes them, which takes 5 to 11 minutes in calm.

`TestAChangeToOneChannelStopsNoOtherAtAGatewayThatHasLostTheMoneyGroup` shows it. So does a story of the cells' simulation, which also catches a gateway that ignores closings.

An outside check had once seen uploads from during a suspension listed after the resumption, with the money group paused, and put that down to this bug and to an upload that lost its age between cells.
The same scenario and seed, run once after this change, did not show it: nothing that was sent during its two suspensions was listed. The run is not repeatable, and was not tried on the old code, so that does not prove the cause.
