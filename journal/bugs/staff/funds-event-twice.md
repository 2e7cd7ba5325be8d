# `funds.empty` came twice within seconds

**Found by** a model-run test of clients.

**How it showed.** An empty account's encoder was on while the clock passed a multiple of ten minutes. Two events with different ids came 38 s apart, where the manual promises one in ten minutes.

**Cause.** Gateways had no shared memory of it, so they agreed on an id by cutting their clocks into periods of ten minutes. A gateway with a wrong clock made a third.

**Fix.** Gateways report to the playlist group of the account's name, which makes a notice only if its last is ten minutes old. The id ends in that notice's number.

**Test.** `TestFundsAreMentionedOnceInTenMinutesByAllGatewaysTogether`.

**Cost.** One command a minute from each gateway for each account that is short. A repeat comes after 10 to 11 minutes.
