# Clips with references timed out when a few came at once

**Found by** an outside test on S3. With 120 to 300 clips in the last hour, 18 to 20 of 20 simultaneous requests got 503.

**Cause.** A request looks for its reference in the heads of the last hour's clips, and then claims the next number. Each time that another request won that number, it read them all again. So 20 requests read them about 200 times.

**Fix.** After a lost claim it reads only the newer ones. Each request still reads the hour's heads once, which on busy cores was enough to fail all 20 again. On quieter ones all passed, and the slowest took 14 s. So this is only a part of the cure: the heads need a cache, or references an index.

**Test.** `TestARequestThatLosesItsNumberReadsOnlyTheNewerClips`.
