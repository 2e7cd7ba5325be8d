# The publisher succeeded on an empty input

Found by a model-run test of the clients, which gave `tombola publish` bad input.

## How it showed

When the ffmpeg before the pipe failed at its start, the publisher logged "broadcast ended" and exited with 0. A script saw success, and nothing had been on air.

## The cause

It failed only for something that was refused or could not be decoded. An input with no picture at all had neither.

## The fix

A pipe that ends by itself before a broadcast has begun is an error. A signal before the first picture is still a clean stop.

## Test

`TestANewcomerTakesOverOnlyOnceItCanBePlayed`, in `internal/ingest`, with no bytes and with tables alone.

## Cost

None.
