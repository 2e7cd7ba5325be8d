# A segment was listed after `channel end` had returned

**Found by** a tester.

**How it showed.** The owner ended a channel while a publisher's standby waited for the auth webhook. The standby then opened the closed playlist, listed a segment, and ended as `lost`.

**Cause.** The gateway read the channel's count of ends after the webhook, so the start seemed to follow the order. Every sender's admission did that, and a key that was replaced during the wait was missed too.

**Fix.** Admission reads the count before its waits, checks it and the key again after the webhook, and gives that count to the playlist group.
A publisher's standby is admitted only when it starts, so it also sends the count of its first status. That count is the playlist group's, and only the group compares it.

**Tests.** `TestAnEndHoldsForAStartThatWaitsForTheAuthWebhook` in `e2e`, and `TestAnOrderHoldsForAStandbyThatIsStarting`.

**Cost.** One more read of the ledger for each admission, in a network that has an auth webhook. The push's start has a new optional field.
