# Uploads of slate pictures could fill the API

**Seen.** By reading, while listing what sets a size. A unit test then had 20 of one customer's pictures in memory at once.

**Cause.** Pictures were converted one at a time, but each was read first: 8 MiB on each of 1,024 connections.

**Fix.** An upload waits for a turn before it is read. An account has two, and all together eight. The image's decoder now runs in `crash.Contain`.

**Test.** `TestOnlyAFewPicturesAreInMemoryAtOnce`.

**Cost.** An upload that waits 15 s gets 503.
