# An SRT stream with a long latency lost its end

**How it showed.** With a latency of 8 s, the last seconds were never listed, and nobody was told.

**Cause.** The library closes a connection after 5 s without a packet, and discards its latency buffer. So the wait for that buffer was limited to 4 s. A caller that vanished lost all of it beyond 5 s too.

**Fix.** The library's timeout is now 25 s. The gateway counts the 5 s of silence itself, and closes only once the buffer is empty. A latency over 20 s starts no broadcast in any case.

A gateway that stops still waits only 4 s, so that its stop stays short. The channel's health counts the packets that are left.

**Tests.** `TestAnSRTStreamWithALongLatencyIsListedToItsEnd`, `TestAnSRTCallerThatVanishesIsPlayedOutAndThenLost` and `TestSRTThatAStoppingServerCannotPlayOutIsNamed`.
