# A recording that failed to load was said to have ended

**Found by** a tester, whose cache answered 500 for a clip's segments. Nothing played, and Play did nothing. After 8 s of that, `#t=60` opened at 1:22, with 11 intact segments shown as the network's gaps.

**Cause.** A gateway answers 500 for a damaged segment, so the player left one out after three. It could not tell that from an outage, and ran through the whole recording.

**Cure.** A segment is left out only when the viewer has nothing to play, a later one has just come intact, and it then fails once more. The later one is sought at doubling distances, so a long damaged stretch is crossed too. It is not reported as a gap.
To test an *earlier* segment at the recording's end was tried and taken out: a cache may still have that one in an outage.

A suspended channel's recordings had the same words as deleted ones. They now have their own, and the player keeps its place.

**Test.** `TestPlayerKeepsItsPlaceInARecordingThatFailsToLoad`.

**Cost.** A damaged segment makes a short stall, where it could be passed unseen.

**The first cure stuck at the end.** If the very last segment was damaged, no later one could tell, and the player said "Unavailable" for good. A rewound viewer then never came back to the channel.
But a gateway's 500 for damage has its own words, which no failing cache sends. After three of those the player goes on, provided that it has played something.
