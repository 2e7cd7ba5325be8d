# A push reopens a closed playlist without the auth webhook

**Found by** a tester. **It is open, and no fix has been tried.**

**How it shows.** A broadcast is dropped, and its playlist closes after a minute. The webhook now refuses the owner, who goes on air by pushing a segment under the old broadcast's number. `channel end` prevents that.

**Cause.** Only a start asks the webhook. The playlist group lets a silent broadcast resume at any age, so that a long outage drops no encoder.

**A fix to try.** A gateway asks the webhook before it takes a pushed segment whose playlist has closed.

**Test.** `TestAPushReopensNoClosedPlaylistThatTheAuthWebhookRefuses` in `e2e`, which is marked as failing.
