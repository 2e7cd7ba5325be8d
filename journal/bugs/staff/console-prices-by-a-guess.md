# The console named the wrong account as running dry

**Found by** a model-run test of the console, in a browser.

**How it showed.** A live channel listed nothing, because its gateway had died or no worker took its jobs. Its account's cost jumped, and the order of accounts and the alert followed. In the test, an account that had days left was given 49 minutes.

**Cause.** Only gateways know what a channel costs. Without their word, it was priced as 720p30, and the guess was shown as a measurement.

**Fix.** The console keeps each live channel's last measured cost. One that it has never seen measured is counted as unmeasured, and its account's figures read "unknown", "over" or "under". The guess only decides whether a deposit is too small for even one segment.

The playlist group has each channel's usage by the hour, which would serve `status` too. But that averages over earlier broadcasts, and would have changed a protocol.

**Tests.** `TestConsoleKeepsTheCostOfAChannelThatListsNothingOrSaysThatItIsUnknown`, in Chromium, and `TestTheAccountThatSpendsFastestRunsDryFirst`.

**Cost.** An account gets no "runs dry within an hour" before its first listing.
