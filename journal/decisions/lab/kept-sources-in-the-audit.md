# The audit checks kept sources

## The problem

About twenty ways to lose or misreport the source of a gap were found by outside tests, and the lab could have found none: its broadcasters offered no source, and the audit had no rule.

## The decision

With `keep_sources`, the lab's broadcaster offers the source of each segment that it was not told was listed, through the real sender. After the load the lab reads the sources from the store, and asks no recorder. Two rules have no allowance:

- The source of a segment that was not listed is kept.
- A kept source is one that was sent and not listed, verifies, and is stored once.

In `e2e/promises/testdata/workers-out.yaml`, the true build kept 13 of 13, and passed four more seeds. A build that drops every second source and alters the rest broke the first rule 9 times of 17, and the second 8 of 8.

## Why it is not on everywhere

A source past a recording's end waits up to 100 s for the next recording, which each run would have to sit out. Scenarios that lose two disks, suspend channels or run out of funds would each need an allowance. So the rules do not yet cover orders, or the real encoders of scenarios with video.
