# A channel that was entered again lost its recordings

Found by a tester.

## How it showed

Its creation was past a hole. Staff entered it again, as told. The channel listed no recording, the old one answered 404, and deleting the channel left the video in the store.

## The cause

Recordings are filed under an id that comes from the channel's first stream key, and a new creation has a new key.

## The fix

The creation itself is carried over, so the channel has its id and its key. So is a longer retention, or the channel's first one would erase video at the release. If the limits that allowed its caps are lost, it is created without them.

## Tests

`TestALeftOutChannelKeepsItsIDItsKeyAndItsLongerRetention`, in `internal/ledger/money`.

## Cost

None.
