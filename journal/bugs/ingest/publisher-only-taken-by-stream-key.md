# The stream key alone took a publisher's channel off air

**Found by** a model-run test of access, with unchanged programs.

**How it showed.** An unsigned start and end closed a `--publisher-only` channel, and its publisher exited.

**Cause.** The owner's signature was first looked at in a segment's header.

**Fix.** Starts and ends are signed, and such a channel takes no others. A signed start cannot be used again for 1,024 broadcasts. See [the rule for starts](senders.md).

**Test.** `TestTheStreamKeyAloneNeitherStartsNorEndsAPublishersChannel`.

**Cost.** It is given with that design.
