# Usage priced a refereed job at the default rate

**Found by** a tester, with no fault. 20 s of a fully checked channel showed a price of 640, where its tickets were worth 160 at rate 25, and 1,280 at rate 200.

**Cause.** Of equal outputs the referee's is listed. It has no ticket, so it was priced at the default rate, though the worker that it checked had one.

**Fix.** A referee's output has the price of the job's ticket. The default rate is left for a job that no worker is paid for.

**Test.** `TestAJobThatARefereeCheckedHasThePriceOfItsTicket`.

**Cost.** None.
