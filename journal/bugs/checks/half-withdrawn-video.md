# Wrong video is only half withdrawn if its gateway dies

**Found by** the design of [committed parts](../../decisions/ledger/committed-parts.md), which listed it as a limit.
`TestAllThatWasFoundWrongIsWithdrawnThoughItsGatewayIsDead` shows it. It kills the gateway and then signs the verdicts itself, since the real window is too short to hit.

**Cause.** Only the scheduler of the gateway that showed the video knew all that a ruling made wrong. The others withdrew the one hash in a conviction, which left out two things.

- A wrong part spoils the later parts and the whole rendition, and the whole is what is recorded. A wrong whole has wrong parts.
- A worker is convicted once. Verdicts on its other renditions and positions make no conviction.

**Cure.** A referee already sends each verdict to every gateway, for the ban. Each gateway now withdraws on those as it does on convictions, and reads from the playlist what else the output spoils.
It reads again until the position is decided. A whole goes with its parts only if none of them is a gap, so a referee's rendition that replaced a cheat's stays. No format changed.

| Option | Why not |
|---|---|
| Compare the parts with the referee's bytes, from the conviction's evidence | Only one verdict against each worker has evidence, and every gateway would fetch a source and two outputs |
| Withdraw all that a convict has signed | Most of it may be right, and recordings would lose that for good |
| Have the playlist group work out what a hash spoils | It saves a read, but changes what a logged command does |

**Cost.** A verdict on a whole does not say where it differs, so its right first parts are now withdrawn too. Each verdict on a low-latency channel costs each gateway one or two commands and a read, and more while the position is undecided. That was not measured with many gateways.

**What stays.** Neither case has a test.

- A verdict that makes no conviction is kept nowhere. If every gateway that heard it dies before its commit, that output stays.
- A playlist keeps the parts of eight segments. A later verdict on a part no longer leads to its whole.
