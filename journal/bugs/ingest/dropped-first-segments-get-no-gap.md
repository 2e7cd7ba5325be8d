# Segments that could not begin a broadcast left a hole with no gap

**Found by** the outside checker. An encoder reconnected to an ingest process, which was then paused for 3.6 s. Its first two segments were neither listed nor gaps.

**Cause.** A segment that has lain unread may be a dead sender's, so it must not take the channel. It was dropped, and the broadcast began with the first fresh one.

**Fix.** Once the broadcast has begun, each dropped segment gets a gap before that one, unless the playlist has another sender's video for its time. A playlist with no entries gets none, since nobody was watching it.
Listing those that are still under 6 s old would save a segment or two. It would hold an unproven sender's bytes, and was not built.
The first form passed its test, and did nothing when the checker ran again: the playlist that an ingest process reads had no positions. With those, the gaps came 6 s late, because the link did not say that they were overdue. Only runs on real processes showed either.

**Tests.** `TestSegmentsThatLayUnreadBeforeTheirBroadcastBeganAreGapsUnlessAnotherWasOnAir`, `TestAnIngestProcessLearnsHowFarAPlaylistHasCome`, `TestAForwarderPassesOnWhichPositionsItsBroadcastHasSkipped`.

**Cost.** One read of the playlist at such a start. The gaps wait for the first fresh segment, which is up to 2 s after the pause.
