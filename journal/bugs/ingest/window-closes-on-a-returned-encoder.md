# A reconnect window closed on an encoder that had returned

**Found by** [an outside check](../../decisions/measurements/outside-check-of-version-8.md), whose records were not kept: a return within the window made an event or a second recording, and a slate was listed beside a connected encoder.

**Tracing.** That checker ran again with the same two seeds, a window on every channel, and no excuse for faults. Of 70 returns and 275 slates, none broke those rules. Its scenarios have changed, so the seeds drew other faults. I then tried each suspect by itself, with a window of 15 s.

| Meanwhile | The encoder starts again after | Before | Now |
|---|---|---|---|
| Nothing | 8 or 13 s | One broadcast | The same |
| Nothing | 14.3 s | **Ended, and started again** | One broadcast |
| All gateways are frozen from 4 to 19 s | 8, 13 or 14.3 s | **Ended, and started again** | One broadcast |
| All ledger nodes are, with the gateways or without | The same | One broadcast: the group's clock stands still | The same |

The second recording has a cause of its own in [a slate's tracks](slate-has-the-wrong-tracks.md). Which of these the first check met cannot be known.

**Cause.** The window closed unless a broadcast had started. That takes a gateway, and about 2 s of video.

**Fix.** Twice a second, a leader looks for windows that close within 4 s. It commits a hold of 5 s if an encoder is reported as newly connected, or if it hears no gateway. Holds end a minute past the window, which is how long the last entries are kept.

Stopping the group's clock while no gateway is heard would have needed no command, but that clock also makes gaps on time.

**Tests.** `TestAWindowWaitsForAnEncoderThatMayBeBack`, `TestAWindowIsHeldForAMinuteAtMostAndForNoOtherCause`, `TestAWindowOutlastsAnOutageOfEveryGateway`.

**Cost.** A look at each channel on air twice a second, and a command a second for each held window. A playlist ends up to 5 s after such an outage, or after an encoder that connected has left again.

## The slate beside a connected encoder

It has two causes. [One](slates-overlap-a-returned-encoder.md) was fixed before. The other is an ingest process that is frozen or cut off for 4 s with its encoder, as in a zone that is cut off. No leader can tell that from a dead one, and the manual says so. It repeated in every try, and [lost video](frozen-process-loses-segments-to-slates.md).

The loss of a gateway and a ledger node together, as the rest of a zone, gave no slate in three tries on three channels. Usage that was once a third of a second over was not looked into.
