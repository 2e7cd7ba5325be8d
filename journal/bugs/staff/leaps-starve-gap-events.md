# Long runs of gaps held up other channels' gap events

**Found by** a model-run test of [the fix for long outages](../ledger/long-outage-has-no-gaps.md), which caused it.

**How it showed.** 70 channels each claimed position 43,000 once. An honest channel's gap had no event within 90 s, and would have waited two hours.

**Cause.** A gateway is given the first 32 lanes of the queue, and a run kept its place there until its last gap. The fix had counted on a liar having one lane, and not on its having many.

**Fix.** Single events go first. Runs take turns with each other and with refused events.

**Test.** `TestLeapsHoldUpNoOtherChannelsGaps` in `internal/ledger/playlist`.

**Cost.** A run waits while single events fill every round. A false claim still makes up to 43,200 requests to the webhook, in time that no other event wants.
