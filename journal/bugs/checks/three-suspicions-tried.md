# Three suspicions about checks, tried on real processes

Each had been seen once or twice, with no record. None came back. All runs had four cores of a shared machine.

## A wrong output that met a check was listed

That was with far workers, on an overloaded machine. [Two causes that fit](../../decisions/checks/failed-checks.md) were fixed then, and [a doubt that waited for its listing](doubted-output-is-listed.md) is a third.

One run of `uneven-far-workers` had 400 channels, eight cheats that came back under new keys, and a squeeze to one core for 15 s. Of 940 wrong outputs, 578 met a check, and none of those was listed. All 95 keys were convicted, and no honest one.
The squeeze starved the lab too, which so called the run unsound. Its audit had two findings, which were traced later from its record:

- **A source closed early.** The lab's starved sender left a silent gateway 351 ms before the segment's end, and reached no other for 6 s. That gateway never got the end, and closed the source 3.9 s after the sender left, as it should. The audit times a sender by when it was given its frames.
- **A late gap.** A read 7.3 s after the segment was due did not show it. The starved sender had its last byte only 3.8 s after it was due, and the starved gateway passed it on 2.2 s after that. It fits the known late gap of a segment that only a starved gateway has. The record does not show when the playlist group was told.

## Cheats were not banned 14 s into a squeeze of the ledger

That was in two runs of patches that were not kept. One run of `many-gateways-squeezed` had 20 gateways, 300 channels, and 50 busy loops on the ledger's core for 20 s, which made 2,168 gaps.
Eight cheats began with the squeeze. All were caught, the slowest ban took 0.9 s, and none of 2,451 checks of P7 failed or was excused.

It came back once, with its record, in `busy-ledger`. A referee found the cheat wrong at 10.9 s, just after the squeeze began. The ledger drew no round from 9.9 to 25.0 s, and had the ban by 25.5. The cheat's last task was at 10.1 s, so P7 held: gateways had the verdict from the referee.
The audit also asks for the ban on the ledger in 10 s, unless that was out, and a record does not show a squeeze as a fault. That rule was left as strict as it is.

## A worker that copies one rendition into all jobs was not convicted

The guess was that its copies overran their bounds. But the builtin engine does not scale pictures, so a copy is well-formed, and is caught only by the sample, like any other wrong output.
With the usual sample, 1 of 12 such segments brought a conviction. With every job checked, no copy was listed, and all 10 workers that finished one were convicted, with parts or without.
