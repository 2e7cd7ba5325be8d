# Unfinished handshakes took a gateway past its memory

**Found by** a model-run test of access.

**How it showed.** 1,600 connections to `https` each sent 65,000 bytes of a hello, and waited. A gateway with `memory_mb: 256` peaked at 333 MiB, against a bound of 320.

**Cause.** Every connection counted as 24 KiB. Such a one holds about 140, and one that has sent full records about 110.

**Fix.** A slot has a weight. A connection by TLS counts as two, and one more for each 8 KiB that TLS has had to read before it could give any up.
A limit on handshakes alone was the first thought, and would not do: TLS never shrinks its buffers, and takes messages of the same size after the handshake.

The weight at first halved the API's 1,024 connections too, since it has the same listener. It now has twice the slots under TLS. It and `ops` also lacked the limit of 100 lines on a head, and have it.

**Tests.** `TestUnfinishedHandshakesTakeSlotsForTheirBytes` and `TestAnAPIOverTLSKeepsItsConnectionsAndBoundsTheirHeads`.

**Cost.** A gateway keeps half as many idle viewers over TLS as it did. Those that lose their connection dial again.
