# Fewer layers around the scheduler

The scheduler, the fleet and payments had 4,834 lines, and the aim was 800 fewer. These went:

| What | In its place | Lines |
|---|---|---|
| A pure payer, and an office that locked it and did its errands | One type, tested against a ledger in memory. It looks at every account ten times a second, in place of keeping a set of those that may be short | About 235, with the fleet's share |
| Lists of actions, which the fleet carried out | The scheduler queues on a link, and tells a segment's owner. Its links already made system calls, so it was not pure | About 50 |
| Two allowances for a worker's silence, and a third for an idle one | One longest recent silence | About 25 |
| Three ways to excuse the gateway's own delay | One | About 20 |
| Asking the scheduler for a convict's output | It travels with the dispute | About 25 |

That is about half of the aim. What is left is behaviour that a test or a scenario asks for, and I found nothing more to take but names and comments.

Two of the merges were wrong at first. An idle worker's ping restarted the count of its silence, so a freeze of 3 s passed for a gap of 500 ms, and the worker then kept its jobs for up to 500 ms at its next one.
And I dropped the rule that spares channels after the gateway's own pause, since no test failed. A test had channels that fitted. On a network every gateway then counts every channel, and half lost renditions.

## The trim

It cut one rendition from every channel of a class before a second from any. At 1.3 times the capacity that leaves, by arithmetic, 0.63 of the capacity whole. Taking one channel down to its lowest before the next leaves 0.92.
The price is that the youngest channels get only their lowest rendition. Its budget is now a share of the credit, so it follows workers that come and go without probing.

After a lost fleet, some segments still waited 0.5 to 1 s, seven seconds on. I tried a lower first share, a faster fall, a slower rise, and counting late segments as a shortage. None helped in 16 seeded runs each.
A trace showed single workers with 3 s of work piled up and free credit, since credit is a rate. With that pile in a worker's score, 2 of 16 runs had such a wait, against 3 to 5.
