# A revocation for ever ended the API

**Seen.** In an outside test, an `until` of `9999-12-31T23:59:59-05:00` ended the API's process for every account. So did a list of kept sources, once a publisher had signed its time in microseconds.

**Cause.** In UTC that is the year 10000, which JSON cannot hold. The library panics when it cannot write an answer, and a panic ends the process.

**Fix.** `until` and `captured_at` are capped. The other dates in answers are the ledger's own. Every answer is encoded before its status is sent, and one that cannot be is a 500. Writing an answer returns no error to the library.

**Test.** `TestASourceWithAnySignedTimeCanBeListed` and `TestAnAnswerThatJSONCannotHoldEndsOnlyItsCall`. `TestNoValueOfAnyFieldEndsOrFillsTheAPI` gives odd values to every field of the OpenAPI file, in about 2,800 calls.

**Cost.** Each answer is encoded twice.
