# One story with each hand-over, on real processes

[The hand-over's own test](../ledger/one-hand-over.md#tests) has only playlist groups. It cannot see recordings, the history that the money group keeps, or what a webhook is sent.

[A script](one-story-with-each-hand-over.patch), which needs the rig of the outside test, tells 16 seeded stories at once on two cells with recorders. Its steps are broadcasts that finish, drop, or are ended or suspended, new keys, recording on and off, pauses, and a webhook that refuses one channel's events.
It does so four times: with no hand-over, and with a move, an emptying or a restore from archives in the middle. The hand-over comes 6 to 30 s after each story's last step, while recordings are open and events wait.
It then compares the segments that playlists showed, the events with their reasons and meta, usage, the history, and the recordings with their segments.

| Hand-over | Differences from the run with none |
|---|---|
| A move | None |
| An emptying | `recording.gap` for each of the 14 recordings that were open. Nothing else |
| A restore, with half of the channels in each cell | The same |

That event is the one that the manual names: one lost entry stands for whatever was listed last. It came though nothing was lost, and I left it so. An archive is written after the listing, so it cannot show that no upload was listed in the last moment. Leaving the event out would take "unknown" for "no".

**Not covered.** A hand-over in the middle of a broadcast, uploads, and bars, which need a cheat. The simulations of recordings and of cells have the first two, and `TestAChannelGoesOnInItsCellWhileTheNextIsDeadAndItsBarsFollowItThere` has bars at a move. A run takes four minutes, so it is not among the tests.
