# Retired and banned keys made a small fleet look large

**Found by** a model-run test of the core, of which only the finding's name was kept. It was shown again on the ledger's state machine.

**How it showed.** With ten gateways, two working keys and 120 that were retired or banned, each worker served three gateways, where it should serve all ten. Most gateways then have few workers or none.

**Cause.** A small fleet's workers serve more gateways each. Its size was taken as the number of keys, and the ledger never forgets a key.

**Fix.** The ledger counts the active keys at each round, and when it loads a snapshot. Only reads use the count, so no log replays differently.

**Test.** `TestKeysThatNoLongerWorkTakeNoGatewayFromASmallFleet`, in `internal/ledger/money`.

**Cost.** One pass over the keys in each round. A key that is active but has no running worker still counts, until its operator retires it.
