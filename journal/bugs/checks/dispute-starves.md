# A large dispute never reached a referee

Found by a model-run test that followed up the known weak points of checks.

## How it showed

With no fault, a cheat spoiled every output of a fully checked 1080p60 channel. Nineteen checks differed, no dispute was sent, and the cheat was never convicted. The referee had one core, and was 8 to 22% busy.

## The cause

A dispute was placed like any task: it needed free credit, or a referee that was wholly idle. It costs two runs, so small checks always took the room first. After 30 s its evidence was dropped, in silence.

## The fix

An accusation no longer waits for room. `chooseReferee` gives each referee one at a time whatever its credit, and the referee takes it unless its disputes already fill it. The dispute's cost then takes the referee's credit away from every gateway, which is what puts it ahead.
A refusal is asked again after 250 ms. Without that pause a draining referee, which refuses everything, would be asked once for each round trip.

Doubts, which are outputs that nothing speaks against, still wait for spare room. Overload makes many of those, and forcing them would starve the spot checks that listings wait for.

In the run that first showed it, the cheat is now convicted on its first dispute. That channel had 17 gaps of 20 in one run, and 2 in another: one worker is left, and a one-core referee seldom has room to check 1080p60.

## Tests

`TestADisputeReachesARefereeThatNeverHasRoomForIt` in `internal/gateway/scheduler`, and `TestABusyRefereeTakesOneDisputeThatDoesNotFit` in `internal/worker`.

## Cost

While a dispute overbooks a small referee, spot checks wait or go to another. The protocol is unchanged.
