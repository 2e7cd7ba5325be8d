# Five odd inputs got the wrong answer from the API

**Found by** a model-run test of access.

| Input | Got | Cause | Now |
|---|---|---|---|
| A name that is not UTF-8 | 503, "safe to call again" | protobuf would not encode it, which looked like an outage | 422, before any call |
| An id of 65 times `é` | 422 | The API counted characters, and the ledger bytes | The ledger counts characters, from format 5 |
| An expiry that is in the year 10000 in UTC | 500 | JSON cannot hold it | 422 |
| An expiry in the year 1 | A token that never expires | It is Go's zero time | 422 |
| Usage up to the year 1 | All usage, as `channel usage` gave too | The same. It was missed when the expiry was fixed | 422. No time is now a nil pointer |

**Test.** `TestTheAPIAnswersOddInputByItsCause`, and `TestAPlatformRunsOnTheAPI` for the last.

**Cost.** None.
