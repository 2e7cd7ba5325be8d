# A ledger node took its ignorance of a recorder for an empty spool

`recording-faults` with seed 3 lost 225 segments. The store was down, recorder 1 had lost its disk, and recorder 3 had the only copies. It was paused just before the store returned, while the lead moved twice.

Recorders send their progress only to nodes that do not lead. The feed moved to the node that had led when recorder 3 went silent. That knew of nothing that it held, so the others wrote gaps. A node that had restarted would not have known of recorder 3 at all.

A silent recorder whose progress a node lacks may now hold anything, for five minutes. Recorders pass on who is silent, so every node learns of it. Only a hole waits for that, so recordings without one begin and end as usual.

The simulation had passed 1,000 seeds, since its leader never moved and it seldom restarted a node. With both, 3 of 40 seeds of `TestNothingIsLostWhileTheStoreIsDownAndRecordersFailInTurn` failed before the fix.
