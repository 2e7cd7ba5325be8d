# A referee's killed ffmpeg counted as damage, and freed the cheat

Found by a model-run test of hostile workers.

## How it showed

A check caught a wrong output of a clean source. One ffmpeg of the referee's search for damage got SIGKILL, as from the OOM killer. The referee logged that honest runs may differ, and answered with its output. The cheat kept its bond and its ticket. A search that took over 30 s did the same.

## The cause

`engine.Doubt` returned its findings and its machine's faults as the same kind of error, and the referee took any error for damage.

The gateway had the same mistake. It counted a referee's `Failed` against the source, gave the job up at the third, and acquitted both parties in doing so. Eight declines by colluders would also have done that.

## The fix

Findings are now `engine.ErrDamaged`. Any other error convicts nobody and acquits nobody: the referee declines the dispute as `Failed`.
The gateway asks another referee at once, or the same one after a pause that doubles, and meanwhile has the rendition made by a plain run, so that it is still listed. Only a referee's word that the source has no well-formed output ends an accusation without a ruling.
After 30 s the dispute goes on from [the docket](evidence-lost.md).

A new message, "here is my output, and no ruling", would have saved the plain run. It was left out because a released gateway drops a link at a kind that it does not know.

## Tests

`TestASearchThatFailsDecidesNothing` in `internal/worker`, `TestASearchThatRunsOutOfTimeFindsNoDamage` in its `engine`, and `TestADisputeIsTriedAgainHoweverOftenItsRefereeFails` in `internal/gateway/scheduler`. The tests of holes now ask for `ErrDamaged`, not for any error.

## Cost

A source too large for any referee's search used to end its dispute at once. It now stays open for a day, tried at most every 10 minutes, and both parties are checked in full meanwhile.
