# `verify` passed forged live playlists

**Found by** a tester, with a cache between `verify` and a gateway that changed one line of each playlist.

**How it showed.** It exited 0 for a preload hint at forged bytes, for false durations, and for another host in a rendition report, in a broadcast's first parts or in an older segment.

**Cause.** Each line's *form* was checked against a list, but only the lines that led to the newest segments were judged for what they *said*. A playlist with no segment was not parsed at all, since the parser refuses one.
Looking for the same mistake gave more: discontinuities, dates, parts' durations, `INDEPENDENT`, and a tag given twice, of which the parser keeps the last and a player may keep the first.

**Cure.** Every load of a playlist is judged whole.

| Line | Is held against |
|---|---|
| All | The order in which a gateway writes them, each once |
| A segment that was not asked for | Its proof. If its URI is not the very name of the signed bytes, those are fetched too |
| `EXTINF` | The signed duration. A gap's is at most a segment's |
| `DISCONTINUITY` | The signed flag. One more is allowed after a gap, or between two broadcasts, where the ledger adds it |
| A date | The signed time, to 30 s. A fast sender's dates are further ahead, but then each gives some back |
| A part's duration | Its own last frame, and the next part's first. A last part ends at the signed duration |
| The hint | The next part's name, and the proof in whatever it answers within a second |
| A report | The channel's folder, and this playlist's own end |

Fetching every listed segment lost: `--segments` would mean nothing, and an older one that was withdrawn would fail a true playlist.
Replaying the ledger's rule for dates lost too: a released verifier would then fail the day that rule changes.

The first bound on a part's end was its mark's duration. A tester showed that honest playlists pass that, whenever sound runs ahead of the pictures or frames are few. `TestAPartMayLastUntilTheNextOnesFirstFrameAndNoLonger` has that case.

**Test.** `TestRefusesEachForgedLineOfALivePlaylist`. All of its 24 forgeries failed it before.

**Cost.** One proof for each listed segment, and up to a second for each hint.

**What nothing signs,** and so cannot be judged: the discontinuity sequence number, the hold-back, and the index's bandwidths, codecs and sizes. None leads to other bytes.
