# One refused event left an alert firing

**Found by** a model-run test of the operator's tools. The second part was found by a model's reading.

**How it showed.** The service refused an event twice, and took it from another gateway. `tombola_webhook_failing` stayed 1 at the first two, until each happened to carry a later event.

**Cause.** A refused event goes to another gateway first, but only a delivery reset the gauge.

**Fix.** A group says, with each poll, whether a refused notice still waits. The gauge clears once none does, in any group of which this gateway has had one refused.

**Answers were lost in an outage.** A gateway dropped the service's answers whenever a poll failed, [for fear of a restore](../restores/events-through-restore.md). So after any outage of a group a taken event came again, and a `Retry-After` was not kept.
It now keeps them, and passes them on once it knows that there has been no restore.

**Tests.** `TestAGatewayIsNoLongerFailingOnceAnotherHasDeliveredItsEvent` and `TestWhatTheServiceAnsweredOutlastsAnOutageOfTheGroup`.

**Cost.** One event that is refused for good keeps the gauge at 1, though others are taken.
