# A doubt that lost its evidence barred honest bytes

**Found by** a model's reading of [the fix that files doubts](unfinished-check-frees-cheat.md), which caused it, and shown by a test.

**How it showed.** A full node drops a doubt's evidence. A referee then closed the doubt as it does a dispute, by rejecting it. That barred bytes which had failed no check, and could push a real bar out of a full docket.

**Fix.** The referee leaves it a doubt, which goes first when room is short. Clearing it would outrank an accusation that a gateway has yet to file. Without its evidence it holds no bond.

**Test.** `TestADoubtThatCanNeverBeHeardBarsNothing` in `e2e`.

**Cost.** A referee asks the nodes for that evidence once an hour, for a day.
