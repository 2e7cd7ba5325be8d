# A worker was paid for copies of outputs that were already listed

**Found by** a model-run test of the fleet, with a worker that transcodes nothing.

**How it showed.** The worker let its jobs be hedged, fetched the listed bytes as a viewer, and sent them as its answer to the cancel. Three quarters of those copies were paid, though it had never given a result in time.

**Cause.** The scheduler marked how far each link had come when it heard that the listing stood. That is up to a tick after viewers can fetch it.

**Fix.** The mark is taken at the review that comes just before the listing is proposed. It is cleared if the segment is taken back or becomes a gap.

**Test.** `TestResultThatComesWhileItsListingCommitsCouldBeACopy`, in the scheduler.

**Cost.** An honest result that arrives during the commit now needs the allowance of one in 20, and is [a debt](silent-worker-loses-pay.md) until its worker has that.
