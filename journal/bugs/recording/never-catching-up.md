# Recorders never caught up after an outage of the store

A tester gave three channels a line of twice their rate, and stopped the store for 150 s. Of 370 MB that were sent afterwards, 2 MB were stored.

**Cause.** A pack took up to 64 MiB, and had a minute. After two failures one segment was tried, which worked, so the next pack was full again. The wait for memory came out of the same minute.

**Fix.** A pack's length halves after a failure, grows by a segment after a success, and doubles after one within 4 s. The minute covers only the write. A fixed limit of 30 s of video was considered, but could never catch up with a store that takes over 30 s for any request. The tester's case now goes from 156 s behind to 12 s.

**Test.** `TestRecordersCatchUpOnALineThatTheirChannelsShare`.

**Cost.** A few more writes after each outage.
