# One peer with a hung disk kept an empty ledger node from serving

Found by a model-run test of the ledger's nodes under disk faults.

## How it showed

Five nodes held a conviction's evidence. The first one's disk hung, and the last was started on an empty folder. After 90 s it was still `waiting`, with no evidence, though three healthy peers had all of it.
So `ledger remove` of the hung node was refused too. No data was lost.

## The cause

A node [asks its peers for evidence one at a time](../checks/remove-loses-conviction-evidence.md). It took a peer that answered a probe for one that would answer the real call, and gave that call the 14 minutes that the largest evidence needs on a slow link. But the probe touches no disk.
The timeout then counted as a transfer that broke off. So if no node had some part, the pass was repeated for as long as the disk hung.

## The fix

A peer reads all the evidence before it sends the first byte. So the call has 10 s for its answer to begin, and only then the time for a slow link.
A peer that misses the 10 s counts as one that does not answer: it is asked no more in that pass, and the pass ends if the others make a majority with the node. The same run now serves after 10 s, and the removal works.

Two other ways were weighed and not built. `GetNode`'s `disk_hung` knows only of writes, and of a hang that began before the call. To ask all peers at once fetches everything several times over a slow link.

The copying of disputes does not have this mistake. It asks each peer apart, and needs only a majority.

## Tests

`TestAnEmptyNodeServesThoughAPeersDiskHangs`, in which no node has the worker's output, and `TestOnlyEvidenceThatHasBegunToComeIsWaitedFor`. Both are in `internal/ledger`.

## Cost

Each hung peer delays a node that lacks evidence by 10 s. If a peer needs more than 10 s to read evidence that it alone has, a node serves without that, as it does if the peer is down. It goes on asking in the background, but `ledger remove` does not wait for that.
A node whose only peer is that slow still waits.
