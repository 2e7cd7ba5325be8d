# A confirmed `end` did not hold while a cell had an order to report

Seed 52589 of the cells' simulation found it, and a review found the second way.

- A cell ended a channel without the money group, and could not yet report that. A later `channel end` at the money group was confirmed, and the new broadcast went on. The cell had raised the count of ends by 1,024, so the money group's next count looked old.
- In a lost cell's heir, a leader whose replica and catalog both lacked the other cell's order gave its own the same count, which the playlist group ignored.

Both came from [two writers of one count](../../decisions/ledger/one-writer-of-ends.md), which has the cure and its cost.

`TestTheMoneyGroupsEndHoldsThoughTheCellHasAnOrderToReport` and `TestTheCellsEndHoldsThoughItsLeaderKnowsOfNoEarlierOne` fail under version 8's rules.
`TestARequestThatBothGroupsTakeEndsOneBroadcast` has the other half: no order ends a second broadcast.
