# The player misled viewers who were behind live

**Found by** a model-run test in Chromium. Five reports had three causes.

| What a viewer saw | Cause | Cure |
|---|---|---|
| A link to a growing recording showed "Buffering" for 43 s after the encoder stopped, and never led to the next broadcast | Only a viewer who had opened the channel was handed back to its live playlist, which alone says that a broadcast has ended | Anyone who reaches the end of a growing recording is handed over, if their token opens the channel. The others are told that nothing more is recorded yet |
| With the recorders frozen, `#t=30` played live video with no notice, and later jumped back. After the broadcast it said only "not on air" | The wanted moment was applied whenever the recording turned up, while the live feed played | Nothing plays until the moment is found, and "Back to live" gives it up. If there is no such moment, the player says so |
| Video played for 61 s after its signing key was deleted | A refusal only stopped the fetching, and a minute was in hand | A refusal that takes access away drops the video in hand, and keeps the viewer's place |

The last cure also covers a suspension and a deletion, which had the same minute. A 404 for one segment is not enough: the player first asks for the manifest, so that one missing file costs nobody their place.

**Options that lost.**

- To open the newest recording for a channel's `#t=` link after the broadcast. A public channel's past recordings can be opened only by their IDs, and this would have given those away.
- To stop on the feed's last failure, at each tick. That failure is still set for a moment after a new token has brought video, so good video would have been dropped. The feed now reports each failure once.

**Smaller faults.** A live playlist only ends when its channel is suspended, so the player promised a next broadcast. It now asks the recordings' route, which says why.
The play button showed one thing and did another, because the two read different flags. In a frame under 260 pixels high the labels now share one row, and give way to a notice. The full-screen button is hidden where the frame forbids it. Keys work as capitals.

**Tests.** The five in `e2e/playerbehind_test.go`. One measures every label and control in five sizes of frame, and fails if two overlap.

**Cost.** A link to a moment shows nothing while the recorders are out, where it showed live video. Each viewer makes one more request when a broadcast ends or begins, which a cache may keep for a second.
