# A viewer who had rewound was stranded in the recording

**Found by** a tester. When the broadcast ended, the player said "Buffering" for 54 s, and then "The recording has ended" through all later broadcasts. So it was when recording was turned off, or the recording deleted. On a shared moment, "Back to live" stayed 6 s behind in the recording.

**Cause.** Once in a recording, the player never looked at the channel again. A recording stays open for a minute after its broadcast, so it cannot say that one has ended.

**Cure.** Where the recording runs out, the live feed goes on from the next position. A viewer in a growing recording also reads the live playlist every 10 s. That decides whether they are "behind live", and whether "Back to live" is offered.
A token for one recording cannot read that playlist, so its holder still goes to the recording's end.

**Tests.** `TestARewoundViewerIsNotStrandedInTheRecording`, `TestALinkKeepsItsMomentAndItsTokenAndLeadsBackToLive`.

**Cost.** Two small requests every 10 s for each such viewer, which caches share. On an element with `recording`, `goLive()` can now leave that recording.
