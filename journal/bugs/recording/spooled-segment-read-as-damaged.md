# A segment on a recorder's disk was refused as damaged

Just after an outage of the store, viewers got 500 for segments that still waited in the spool.

The library read as many bytes as a segment's location said. A recorder does not read its spool to make a head, so those locations said 0, and the hash of nothing was wrong.

It now reads to the end. `TestASegmentThatWaitsOnARecordersDiskIsServed` covers it.
