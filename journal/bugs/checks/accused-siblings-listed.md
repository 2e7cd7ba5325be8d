# An accused worker's other renditions were listed unchecked

Found by a model-run test that followed up the known weak points of checks.

## How it showed

A trusted cheat spoiled all four renditions of a segment. One was sampled and differed, while the referee was paused. Four seconds later the other three were listed.

## The cause

`accuse` took the pass away only from running tasks. Outputs in hand stayed accepted, and `Review` looked only for bans.

## The fix

`recheck` takes it from all of the worker's tasks and outputs, and `Review` takes back a finished segment whose maker is accused. The same happens for an accusation at another gateway, through [the docket](evidence-lost.md).

## Tests

`TestAnAccusedWorkersOtherRenditionsAreNotListedOnItsWord` and `TestASegmentThatIsDoneIsTakenBackWhenItsMakerIsAccused` in `internal/gateway/scheduler`.

## Cost

The honest party's outputs in hand are checked too, and a rendition is left out if nobody can check it in time.
