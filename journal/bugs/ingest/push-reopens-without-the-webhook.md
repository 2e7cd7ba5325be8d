# A push reopened a closed playlist without the auth webhook

**Found by** a tester.

**How it showed.** A broadcast was dropped, and its playlist closed after a minute. The webhook now refused the owner, who went on air by pushing a segment under the old broadcast's number.

**Cause.** Only a start asked the webhook. The playlist group lets a silent broadcast resume at any age, so that a long outage drops no encoder.

**Fix.** A gateway asks the webhook before it takes a pushed segment whose playlist has closed. It looks at most every 30 s, which is too short for a playlist to close after a segment.
To have the group refuse the segment would have ended every publisher whose input had stalled for a minute, on networks with no webhook too.

**Test.** `TestAPushReopensNoClosedPlaylistThatTheAuthWebhookRefuses`.

**Cost.** With an auth webhook, one read of the playlist every 30 s for each publisher. A refusal stands for those 30 s, but not for a new start.
