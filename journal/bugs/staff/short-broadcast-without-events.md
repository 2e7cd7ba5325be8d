# A broadcast could list video and make no event

**Found by** reading, after a model-run test of clients saw 4 of 61 broadcasts without an event. That run was not kept, so this may not be its cause.

**How it showed.** On the state machine alone. A broadcast was replaced, or ended and was followed, while its first segment was still with the workers. The segment was listed, and the service never heard of the broadcast.

**Cause.** A channel remembered what was still to be announced only of its newest broadcast.

**Fix.** It keeps each such broadcast until its positions are shown, and announces its start and its end at the first that is no gap. Logs of earlier versions replay as they did.

**Test.** `TestABroadcastThatIsOverBeforeItsFirstListingIsAnnouncedAllTheSame`.

**Cost.** Four bytes for each channel in a snapshot.
