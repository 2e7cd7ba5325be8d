# A channel went off air with `replaced` as its last event

**Found by** a model-run test of [the fix for short broadcasts](short-broadcast-without-events.md).

**How it showed.** Encoders connected again while the workers stalled. Their new broadcasts listed nothing, and finished, were suspended or were lost. The service had only heard "viewers play on".

**Cause.** `replaced` was announced at once, and its successor only at its first listing.

**Fix.** A successor is announced with the replacement, so its end always follows.

**Test.** Cases of `TestABroadcastThatIsOverBeforeItsFirstListingIsAnnouncedAllTheSame`.

**Cost.** An encoder that needs two tries makes two more events. `resumed` comes before the new broadcast's first listing.
