# An upload that waits behind a late one is listed after its 6 s (open)

A checker outside the lab found it once in 42,588 listings. The ledger was paused for 8.5 s, and the sender's link to one gateway was cut. File 68 reached its owner on time, at 141.49 s. File 67 came behind it at 142.72, as a retry.
File 68 was listed at 148.02, and a read at 6.43 s after its arrival had shown neither it nor a gap.

`Broadcast.ingested` lets a file that is ahead of real time start its 6 s when its turn comes, so that a backlog is not turned into gaps. It finds that turn from the arrival of the file before.
When that one is late, a punctual file seems to be ahead. `0855db6f` has the same rule. This cause is from reading; the test shows the same shift with a file that is 200 ms late.

No fix has been tried. A file that arrived before its predecessor could keep its own arrival, but a backlog that is uploaded on several connections also arrives out of order, and must still be listed whole.
The test is `TestAPunctualUploadKeepsItsDeadlineBehindALateOne`.
