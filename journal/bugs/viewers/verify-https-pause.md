# Over HTTPS, `verify` failed a sound channel when its gateway paused

Found by a model-run test of the fix for [silent connections](../ingest/publisher-https-dead-connection.md), which caused it.

## How it showed

A gateway was paused for 4 s. `tombola verify` exited 1 with "client connection lost", though it waits out 20 s of 503s or of a stalled playlist.

## The cause

Every HTTP/2 client now closes a connection after 3 s without a pong. `verify` asked again after a 503, but not after a broken connection.

## The fix

It asks again for as long, once it has reached the server. A wrong address still fails at once.

## Test

`TestAsksAgainWhenItsConnectionIsLost`, in `internal/verify`.

## Cost

If its gateway dies in the middle of a request, `verify` takes 20 s to say so.
