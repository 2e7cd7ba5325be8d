# Among many slow gateways, the search for a listing outlasted its viewer

**Found by** the audit: four findings of P9, in two runs of 36 gateways on six cores, whose ledger was squeezed or paused from 10 s to 24 s.

**What the records show.** All four are timeouts, and none is a 404. Each viewer first asked between 8.4 s and 9.1 s, and gave up after about 2 s. The machine was already full: 13 to 34% of all fetches failed in the seconds 6 and 7, before the fault.
Each then asked one or two other gateways, during the fault, and gave up on those too. It never asked again, so nothing excused the last failure.

**Cause,** by reading, since the records do not show what a gateway waited for. Without the ledger, a gateway [asks the others](unseen-segment-needs-the-ledger.md) who has seen the listing, four at a time. With 35 to ask, that is up to nine rounds, of a new TLS connection each.

**Fix.** A gateway that is slow to answer no longer holds the next up. All have been asked after 500 ms.

**Test.** `TestASearchOfManySlowGatewaysEndsBeforeItsViewerLeaves`. With answers of 400 ms, the search took 3.6 s.

**Cost.** More questions are out at once, within the same 500 a second. The two runs were not repeated.
