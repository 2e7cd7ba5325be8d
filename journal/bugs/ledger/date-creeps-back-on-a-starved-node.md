# A starved gateway's date crept back

**Found by** a review, during an outside test. It was not seen on real processes.

**How it showed.** In simulation, a gateway that read each heartbeat half a second later than the last was 50 s behind the ledger's date after a minute. Kept sources are dated by it, so video that was sent after an order could pass for earlier.

**Cause.** A date up to 1 s behind the last was taken at once, however often that happened. One that stayed further behind for 5 s was taken for a clock that had been set back.

**Fix.** Heartbeats and echoes already carry their sender's monotonic clock. Each link remembers the quickest message, and adds to each date how much longer that one took. A clock that is really set back is followed as before.

Taking a lower date only when it is steady for 5 s would have needed no link, but a standing queue is steady too.
The first draft trusted the monotonic clock alone. A suspended machine stops that, and its date would have read ahead for hours. So a link forgets when the two clocks move apart.

A link that is made while its reader is behind does not know by how much, until a prompt message comes.

**Test.** `TestADateThatIsReadLaterAndLaterDoesNotCreepBack`.

**Cost.** One more reading of the clock for each heartbeat.
