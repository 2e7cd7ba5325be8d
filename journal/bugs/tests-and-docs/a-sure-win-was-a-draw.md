# A test's sure win was a draw

**How it showed.** `TestTheFundRepaysUnaskedWhatUnheardWorkersMadeOfASegmentThatMoved` found nothing repaid, in 4 of 150 runs on busy cores.

**Cause.** It cut the workers off as soon as one of them had a rendition. The others' tasks could still be on their way, and those tickets were rightly made void.
In a run that printed its books, the tickets that stood were worth 83, and won no prize. The gateway had marked all 83 for a refund.

**Fix.** The test waits until the whole ladder is with workers. No assertion changed.

**A second draw.** It then failed with a partial listing at the first gateway. The test held only the workers' engines, so a spot check could be made before the cut, and a gateway keeps a segment that has an output.
The referee's engine is now held too.

**Left.** In 5 of those runs the segment was listed without its top renditions. Ten or more networks shared six cores, and it reached its second gateway after more than 3 s, where 2 is usual.
