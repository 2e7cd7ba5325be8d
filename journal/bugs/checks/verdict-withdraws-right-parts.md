# A verdict on a whole withdrew its right parts

**Found by** a reading of the code. It had a marked test. A cheat that spoiled only its last part had all six answered with 410.

**Cause.** A referee has only the hash of the worker's output, so its verdict does not say where that differs.

**Fix.** The referee cuts its own output into parts, and sends their hashes in the call that withdraws the whole. The playlist group has the hashes of those that were shown. It keeps or puts back the ones that match, up to the first that does not.

An earlier argument said that this takes a new protocol for the worker's link, since every gateway acts on the verdict. It missed that a withdrawal can be narrowed afterwards. Gateways still withdraw all parts at once, so no wrong one is served meanwhile.

| Option | Why not |
|---|---|
| The gateway that has both outputs names the right parts | It may be dead, and does not see a verdict from the docket |
| The referee says how many bytes are right | It has the worker's bytes only from the docket, and a part's listed size includes its proof |
| Spare the parts before one that is named as wrong | Two colluders may have agreed on a wrong one before that |

**Tests.** `TestAVerdictOnAWholeLeavesItsRightParts` has lost its mark. `TestTheRightPartsOfAWrongWholeAreServedAgain` has a real referee, and a dead gateway.

**Cost.** Right parts get 410 from the verdict until the referee's call is committed and a gateway has read that: about a second, or the rest of an outage of the ledger.
They stay withdrawn until the upgrade is final, and if the verdict comes before the listing. A verdict on a whole in parts costs one more commit, and the referee reads each verdict's source once more.
