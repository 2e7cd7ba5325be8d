# Idle workers that overstated their capacity closed admission

Found by a model-run test of hostile workers.

## How it showed

Four keys took no job, and said that they had 1,000 cores, all in use elsewhere. The gateway's estimate went from 54.7 cores to -18.7, and it refused every new broadcast while its honest workers were idle.

## The cause

The fleet's sums took each worker's word, and 2% of the summed capacity was kept back from the summed credit.

## The fix

One function, `offer`, says what a worker adds to the sums. Its word counts up to four times what it has carried here, or the median capacity of those that have delivered. One that has delivered nothing counts only for the credit that it offers.
The 2% comes out of each worker's own credit, so none counts for less than nothing.

Bounding a worker by its own deliveries alone was dropped: a gateway that has just started, on a fleet that others fill, would see no capacity, and take that for an outage with no limit.

## Tests

`TestAWorkerThatOffersNothingTakesNoRoomFromTheFleet` and `TestAnOverstatementAddsLittleToTheFleet` in `internal/gateway/scheduler`. The lab has the strategies `squat` and `boast`, and `cheats` plays both.

## Cost

A worker over four times the usual size counts in full for admission only once it has carried a quarter of that.
