# A rolling restart lost the frames of an encoder that had just moved

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** An encoder was sent to a gateway that began to drain within 2 s. Nothing that it sent there was listed.

**Cause.** A start was refused during a drain, though the encoder had been admitted before it.

**Fix.** Such an encoder may start. That cannot fence its next broadcast, which connected later. See [the rule for starts](senders.md).

**Test.** `TestAnEncoderThatWasAdmittedBeforeADrainIsListed`.

**Cost.** It is given with that design.
