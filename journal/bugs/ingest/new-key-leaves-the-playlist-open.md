# A new key left the playlist open if its gateway restarted

**Found by** a tester.

**How it showed.** It was still open 25 s after `rotate-key`, and the broadcast ended as `lost`.

**Cause.** Only a timer in that gateway's memory closed it.

**Fix.** The ledger makes every new key an order to end as well, in the same command. Its nodes carry that to the playlist group, as for `channel end`. The timer is gone. No replicated rule changes, so this needs no new version.

**Test.** `TestANewKeyStopsABroadcastWhoseGatewayDies`, in `e2e`.

**Cost.** The call now waits for the playlist group. A segment that is still arriving is then dropped with no gap, as at `channel end`. `f416694f` made a gap of it. While the ledger's leader is of the last release and the gateway is not, only silence closes the playlist.
