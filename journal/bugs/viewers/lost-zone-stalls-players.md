# Players stalled when a zone was lost

**Found by** `zone-lost`, in which 11 to 17 of 96 players stalled. It was traced on the simulated clock, with 6 gateways, 24 channels and 72 players, and a zone of two gateways, two ledger nodes, a referee and a third of the workers cut off.

**How it showed.** A player has about 1.85 s in hand. Segments waited up to 2.4 s to be listed, and readers up to 2.9 s to see them. In each case the gateway that was tried second was in the same zone as the first.

**Causes.**

- A sender doubled its patience at each resend, so that a slow network is not flooded. So it gave the second dead gateway 1.6 s.
- The lab's player probed a gateway only once it had a connection, and so waited 2.5 s for one that accepts none. The web player's probe starts with its request, so only the lab had this fault.

**Fix.** Patience doubles from the second resend. The lab's player gives a connection as long as a probe.

| Seeds 1 to 4 | Players that stalled | Longest wait until listed, ms |
|---|---|---|
| Before | 4; 5; 9; 7 | 2,340; 2,350; 1,890; 1,900 |
| The sender's fix | 2; 1; 7; 3 | 1,580; 1,580; 1,170; 1,170 |
| Both | 0; 0; 0; 0 | 1,670; 1,560; 1,120; 1,110 |

`zone-lost` itself was not run again. About half of the stalls were the product's, and half the lab's.

**Not chosen.** Leaving a gateway that has accepted no connection in 300 ms, as a new broadcast does: an ingest process has idle connections to all of them. Trying another zone next: senders do not know zones.

**Tests.** `TestTwoGatewaysThatFallSilentTogetherCostNoMoreThanEachAlone` in `internal/ingest/pushclient`, and `TestPlayerLeavesAGatewayThatAcceptsNoConnectionAsSoonAsAFrozenOne` in `internal/lab/audience`.

**Cost.** When all gateways turn slow at once, a channel's first late segment goes to a third gateway 0.8 s sooner. Its later ones start with more patience, as before.

**Still open.** A sender that meets three silent gateways in a row waits 2.7 s, and its viewers stall.
