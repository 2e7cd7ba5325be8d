# A right segment was withdrawn with a cheat's parts

**Found by** a model-run test with real processes. A cheat changed one byte in a segment's fourth part, sent the fifth unchanged, and withheld the end. The ledger was paused for 0.5 s, so neither part was shown.
A referee then made the rendition. It was listed, got 410 at every gateway, and was left out of the recording.

**Cause.** A withdrawal names a job and its bytes, and not a worker. The gateway named the wrong part and every later one, because those were encoded on top of it.
The cheat's fifth part had the right bytes, and so the ID of the referee's fifth. The playlist group withdraws any whole that contains a named part.

**Fix.** A gateway names only bytes that differ from a referee's. The group alone works out what they spoil, from what it has shown. It already did that for verdicts, so the gateway's own spreading is deleted.

Reading every caller of `Withdraw` against that rule found three more ways to name right bytes.

| The gateway named | Now |
|---|---|
| Every part from the first wrong one, of a whole that a referee refuted before its listing | The whole, and its first wrong part |
| The part *after* one that was cut short. A short part is still a prefix of the right bytes, so the next was the first that did not fit. That part was also the one accused, so its signer went free | A part must end where a frame of the whole ends |
| After a takeover, every shown part that differed from its replay, in any rendition, once one of them was refuted. The replay of another rendition may be the wrong one | Only the refuted part. Each rendition has its own dispute, and the listing withdraws what its referee's output contradicts |

| Option | Why not |
|---|---|
| Put the worker in the result ID | Colluders sign the same wrong bytes, and a verdict on one must withdraw the other's. It would also change stored recordings |
| Have the group ignore a named part that it has not shown | The part's commit may be on its way, and a verdict can come before it |
| Never withdraw a rendition that a referee made | It hides this case, and leaves the last two rows above |

**Tests.** `partrelease_test.go` in the scheduler has the first three cases, and each fails without the fix. The simulation of cheats has a new rule, that no right bytes are reported wrong. The takeover's case has no test: its code is gone.

**What stays.** While a gateway of `6ed46092` still runs, it names later parts as before.
