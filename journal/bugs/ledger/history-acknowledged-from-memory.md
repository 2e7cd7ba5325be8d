# A crash lost broadcasts from the history

**Found by** two outside tests. All ledger nodes were killed, with their disks intact. A cell's broadcasts of the last 5 s were never listed, or stayed on air and then became `lost`.

**Cause.** A node confirmed news that it had only in memory, and the cell's nodes then forgot it.

**Fix.** A node answers once the news is on its disk. Reading found the same mistake at the sender: a node tells its news again only by replaying its log, and a busy group replaces that by a snapshot every few seconds. So the news that no node has taken is now written to `broadcasts.unsent.v1` before each snapshot, and sent after a restart.

| Option | Why not |
|---|---|
| Answer after the next flush, 5 s later | Every sender would wait that long for each page |
| Let a snapshot wait until the news is taken | The log would grow for as long as the money group is away |

**Cost.** One commit of the file for each message that adds something. A sender has at most two messages a second, and what the second and third replica repeat adds nothing.

**Elsewhere.** Also checked: a gateway's counts of viewers, which the next report replaces; its word of an encoder's format, which is lost if it dies within a second; and its restream events, likewise. Those two stay.

**Tests.** `TestNewsOfABroadcastIsOnTheDiskBeforeItIsConfirmed` and `TestNewsThatNoNodeHasTakenOutlastsItsSender`.
