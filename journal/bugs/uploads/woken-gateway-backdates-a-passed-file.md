# A file that was passed to a gateway just after its pause became a gap at once

**Found by** a tester. The file had reached its first gateway under a second before.

**Cause.** For a second after it wakes, a gateway takes each request to have lain unread through all of its pause. The kernel corrects that for a sender's own connection. Forwarded uploads share one, so their whole doubt stood.

**Fix.** No request can be sent before this process has answered its connection's TLS handshake. The link port now notes when that was, and the doubt ends there.
A forwarder drops a connection that is silent for 1 s. So after any longer pause, new requests come on new connections and have no doubt, and those on the old ones did lie unread.

| Option that lost | Why |
|---|---|
| The forwarder sends its wall clock | Clocks may be wrong |
| It dates the file by the receiver's clock, as a publisher does | It must first ask for that clock, which adds a round trip to a file that is already short of time |
| The woken gateway declines what it cannot date | The forwarder then takes the channel from it. And if the forwarder has died, the file is lost |

**Tests.** `TestAFileThatIsPassedToAJustWokenGatewayKeepsItsSixSeconds`, whose network now models when a connection was made, and `TestEachRequestKnowsWhenItsConnectionsHandshakeBegan`.

**Cost.** None. After a pause of under 1 s, a forwarded file can still lose that much of its 6 s.
