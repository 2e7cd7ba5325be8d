# A kept source was dated by when its request was read

Two outside tests found it, each in three runs of three. `1dcd928f` did not have it: it came with the dating of sources.

A sender gives a source's ages as of when it writes the request. The gateway counted them from when it read it.

| Fault | What followed |
|---|---|
| The link was cut for 26 s, and an order came meanwhile | TCP held requests for up to 12 s, so the last 8 to 10 s from before the order seemed to follow it, and were discarded |
| The gateways stalled for 30 s, soon after a channel was created | The gateway knew of its pause, and gave the source all of it as doubt. A source that may be from before recording began is discarded: 17 to 78 of 144 |

The sender had its 204 each time.

A request for keeping now carries a reading of the gateway's clock, as a segment does, so its wait is measured and there is no doubt. That deleted the guess from the gateway's pauses.

| Option | Why not |
|---|---|
| Keep a source whose doubt straddles an order | It keeps video from after an `end` |
| Refuse while the gateway has just been paused | It misses cut links, and keeps nothing through a long shortage |

It costs one empty request before the first source that goes to a gateway which the sender has not heard for a minute.

Test: `TestASourceKeepsItsAgesThoughItsRequestLiesUnread`.
