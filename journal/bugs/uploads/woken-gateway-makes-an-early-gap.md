# A file that is passed to a gateway which has just woken is a gap too early

**Found by** a tester. It was [fixed later](woken-gateway-backdates-a-passed-file.md).

**How it shows.** Two of three gateways are paused for 5.1 s. The third refuses an upload 0.6 s before they wake, and passes it on once they have. It is a gap 0.8 s after its try, though the manual gives it 6 s, and a retry gets 503.

**Cause.** `dateLastByte` cannot tell when a forwarded request came, so it allows that it lay unread for the whole pause. That is added to the age which the first gateway gave. In the simulation, a file that is 0.6 s old is opened as 5.7 s old.

**Test.** `TestAFileThatIsPassedToAJustWokenGatewayKeepsItsSixSeconds` in `internal/ingest`. If the two were cut off and not paused, the file is listed.
