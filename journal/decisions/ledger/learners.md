# A new node copies the ledger as a learner that no entry records

## The problem

[An add stopped the ledger](../../bugs/ledger/add-stops-ledger.md) until the newcomer had its snapshot, whenever a majority needed it: 12 to 16 s for 6,000 channels at 4 Mbit/s.
Learners had been put off, because a stored membership has no place for one, and recovery counts every member's answer.

## The design

A learner is in no majority, so nodes need not agree that there is one. Group 0's leader names it in its hellos, for a minute after staff last asked. Each group's leader then tracks it in its own Raft alone.
When the learner has reached, within a second, what the leader had applied before, it is added by the usual entry. No format changes, and recovery never hears of learners.

A change of leader forgets the learner, and the repeated command takes it up where it was. A learner that restarts is dropped and tracked afresh, since its disk may be older.

## Options

| Option | Judgement |
|---|---|
| A learner in the stored membership, and a second entry to promote it | Not built. It changes the log, every count of members, and what a crash between the two entries leaves |
| Send the snapshots first, outside Raft | Not built. The log since a snapshot is up to twice its size, and would still stop the ledger |

## Tested

With a snapshot that takes 10 s, a command waited for it before, and now does not, both when one node grows and when one of three stops. The simulator teaches every new node, and adds every second one without waiting, as if it had then lost its disk.

An add is still refused while only a bare majority is up. That is now more careful than it needs to be.
