# Replacing ledger nodes over a slow link lost the evidence of convictions

Found by a model-run test that tried to break [the wait for disputes](remove-while-disputes-copy.md).

## How it showed

Three convictions were held, with about 16 MB of evidence. The ledger's one node was replaced over 20 Mbit/s. `add` and `remove` took 7 s, and `conviction replay` then found no source.

## The cause

Evidence was copied in the background, and `serving` waited only for disputes.

## The fix

A node serves only once it has asked every peer that answers for the parts that it lacks, with time for a slow link. So `add` and `remove` wait for that too.
It asks the members one at a time, and names the parts that it has. It used to fetch all parts from every node of its network file at once.

The first form made one pass, whatever came of it. A later test killed the old node in mid-copy, and lost evidence again. The pass is now repeated until no transfer breaks off, and the peers that answered make a majority with the node. A file that a peer cannot read counts as one that it lacks.

The guide now changes `network.json` before it revokes the old node, since with one node the file named no other.

## Test

`TestMembersChangeOnlyOnceTheEvidenceOfConvictionsIsCopied`, in `internal/ledger`.

## Cost

An empty node is ready later, by the time to copy up to 1 GiB. If a peer is paused in mid-copy, that can take some minutes more. `GetEvidence` has one more field.
