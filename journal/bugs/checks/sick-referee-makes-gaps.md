# A referee whose engine failed turned good segments into gaps

Found by a model-run review of the code.

## How it showed

The only referee stayed linked, but each ffmpeg that it started was killed. Every spot-checked job was lost, about one in twenty on fully checked channels, and the cause that was given blamed the workers. A dead referee cost nothing.

## The cause

The one in [killed-search-frees-cheat](killed-search-frees-cheat.md): the referee's failures were counted as the source's.

## The fix

They are counted apart. At the first, the spot check becomes a second attempt, as it does with no referee. A job is given up on a referee's failure only if two workers failed on it too. The run that showed 14 to 18 gaps in 320 now has none.

Such a referee still says that it is ready, and is still asked first.

## Tests

`TestARefereeWhoseEngineFailsCostsNoRendition` in `internal/gateway/scheduler`.

## Cost

None.
