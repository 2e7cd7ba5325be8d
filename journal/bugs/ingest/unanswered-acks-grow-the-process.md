# An SRT caller that answered no ACK grew its process without bound

**Found by** a reading of the code. A tester then measured 2.5 to 3.1 KiB a second for each such caller, outside `memory_mb`.

**Cause.** gosrt keeps each ACK until the caller answers that or a later one, to time the round trip.

**Fix.** The loop that charges for a caller's packets also empties that map once it has over 1,000 entries.
Closing a caller that seems deaf would not do. One that answers with an old number, or answers every tenth ACK in order, does not seem so, and the map grows all the same. It would also drop an encoder whose video is arriving well.

**Test.** `TestACKsThatACallerNeverAnswersAreForgotten`.

**Cost.** Two more private fields of gosrt are reached by reflection. Every test of SRT fails if an update moves them.
