# Over HTTPS, a publisher never replaced a silent connection

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** A publisher's connections went silent, as when a NAT forgets them. Over `http://` it was back after two gaps. Over `https://` it made no new connection, and was still off air after 180 s.

**Cause.** HTTPS brings HTTP/2. Giving up on a request there resets its stream and keeps the connection, so every later request went into the same dead one, until TCP gave up.

**Fix.** `webclient.NewTransport` pings a connection from which nothing has come for 1 s, and closes it 2 s later. The publisher, the webhooks, `tombola verify` and the check of gateways' addresses all use it.
The ledger's client had pings already, and the rest speak only HTTP/1.1. One second for the answer was considered and not taken: a gateway that is paused for two would lose its publishers' connections, and with them segments that it could still list.

**Test.** `TestASilentConnectionIsReplaced`, in `webclient`. It fails without the pings.

**Cost.** A ping a second on an idle HTTP/2 connection, for the 30 s that it is kept. A server that answers no ping for 2 s loses the connection and its requests.
