# An open dispute was lost if every ledger node was replaced

Found by a model's reading of [the docket](evidence-lost.md), and shown by a test.

## How it showed

A cheat's check differed while no referee ran. Each ledger node in turn was emptied and started again. The referee then found nothing to rule on, and the bytes that had failed were no longer barred.

## The cause

A node had a dispute only from its gateway, which files it once.

## The fix

Each node lists its peers' disputes as a gateway does, and fetches the claims, rulings and evidence that it lacks. Its peers are the Raft members, so this needs no network file.
A node is not `serving` until it has copied from [every peer that answers](new-node-serves-without-disputes.md), since that word is what staff wait for before they replace the next.

A copy keeps its age, or nodes would hand a dispute back and forth for ever. Evidence for which a node had no room is not fetched again, or a full node would download it every minute.
The first version stopped at evidence that it could not fetch, so one torn file on the only peer kept a node from serving. The claim is now kept regardless, and the evidence is tried three times, and then each minute.
A gateway now lets go of a dispute once a majority has it, where it had kept it for every node that was down.

## Tests

`TestAnOpenDisputeOutlastsTheReplacementOfEveryNode`, `TestANodeHasCopiedOnlyOnceItMakesAMajorityWithItsSources`, `TestEvidenceThatAPeerCannotGiveHoldsUpNothingElse` and `TestANodeWithNoRoomFetchesEvidenceOnce` in `internal/ledger/docket`. `TestADisputeOutlastsTheDeathOfItsGatewayInAnOutageAndThenEveryDisk` in `e2e`.

## Cost

Four small calls a second from each node to each other. A node is ready up to half a second later, plus the time to copy the evidence that it lacks, which is at most 1 GiB. A ledger node's key may call `ListDisputes` and `GetDispute`.
