# Who may take a channel

The design behind several fixes. Each has a page of its own, which links here.

## What was wrong

Any start fenced the broadcast on air, so the sender that a gateway *read* last won. A gateway that wakes from a pause reads senders that are long gone.
An uploader has no connection to close, so one that was replaced simply started again with its next file.

## The rule

The playlist group decides, in `senders.go`, and in the same way for RTMP, SRT, uploads and the publisher. A start says when its sender connected, as a reading of the gateway's clock that the leader turns into an age, and how long its first segment may have lain unread.

1. It fails if a sender that connected later is still sending.
2. It fails if its first segment lay unread for 6 s, or for 1 s while the channel has had a segment within 12 s. A stream then drops that segment and tries with the next, so a sender that is really there goes on air.
3. An uploader that was replaced is known by its numbers going on, and stays out while its successor sends.
4. A first segment that has sound and no keyframe yet, or is [over the cap on bitrate](burst-takes-channel.md), fails while another is sending. So does [what a dead connection left](dead-connection-takes-channel.md).
5. Before any of that, the gateway previews the first segment against the channel's caps, and checks a publisher's signature.

Rule 1 alone is not enough: it lets stale bytes reopen a closed playlist, or fence a sender that connected *earlier* and never stopped. Rule 2 alone misses a start that was held up on its way to the ledger.

## How long bytes lay unread

The gateway already had a clock that stands still while it is not running. What that has lost is how long the kernel may have been taking bytes alone.
For a request, it is all that was lost in the last second awake. For a stream, it is carried from segment to segment, and shrinks by each one's length, until a segment has to be waited for.

The kernel's own timestamps were considered. They would see short stalls too, but TLS, HTTP/2 and the SRT library each read ahead of us, so it would have been three mechanisms.

## What went wrong on the way

- A backlog was first taken to be over once a segment had been waited for "for three quarters of its length". A first chunk has a length of 0, so a dead stream's second segment looked fresh and started a broadcast. The length now counts as at least 1 s.
- The preview used the gateway's copy of the channel, and the start a fresh one. A cap that was moments old was then enforced only after the fence. The preview now refreshes too.
- An encoder that restarted, caught up with its old numbers and moved to its old gateway was taken for its own replaced self. The seeded test of all four ways in found it. A replaced uploader now wins a close call only while it has kept up with its successor, or [has shown otherwise that it is alive](../uploads/upload-replaced-comes-back.md).
- The group's clock stands still in an outage, so a sender from before it looked younger than one that came during it. Each epoch dates the sender again.

## What cannot be told

This was so until uploaders were [known by more than their numbers](../uploads/whose-upload.md). A new one that begins up to 64 above where a replaced one stopped, within a minute, is taken for that one. One that begins just above the uploader on air, at another gateway, is taken for a move.
Stalls under 0.2 s each do not count as sleep.

## Cost

A start reads the registry once or twice more. On a channel with a cap on its bitrate, the first segment of a sender that replaces another is transcoded only once it is whole. A publisher sends its first chunk twice.
A first upload or a start that comes within a second of the end of a pause may get 503. The playlist log is at version 5, its snapshot at 4, and its link at 5.
