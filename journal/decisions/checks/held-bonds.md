# Holding a convict's bond

## The problem

A conviction refunded and burnt the bond in the command that banned the worker, and sent each later win back to its account.
Nothing could be undone. Yet a referee can be wrong: two ffmpeg builds passed one self-test and differed on full-range video, so an honest
worker lost its bond within seconds. Naming builds removes that cause. It does not remove a referee with bad memory or a stolen key.

## What is held

| Option | For | Against |
|---|---|---|
| Burn at once, and have staff fund the operator | No new state | The key stays banned, the refunds stay paid, and staff must work out the lost wins from books that are forgotten after an hour |
| Pay the convict's wins into a pool, and take them back at the end | Books settle at their draw | A payment is no longer final. Any node answers a redemption from its own copy because it is, and the audit rests on it too |
| **Move nothing: the bond stays in the worker's record, and a won book stays in escrow** | Every sum of money stays true with no new term: the property test, the simulator, the audit and outside scripts | An account waits a week for the prizes that a real cheat won. Those are of books drawn within ten minutes of the ban |

A held book is filed under the round in which the hold ends. If it is still in escrow then, it goes back like any unclaimed prize. An overturn
finds its books in that round's list, so there is no index to rebuild from a snapshot.

Three things turned out to be shorter than the hold:

- **Seeds** are kept for a day and an hour, and a book needs its seed to check a claim. A week of them is 9.7 MB, against a whole snapshot of 2 MB
  for a small network. So a held book keeps its own 32 bytes.
- **Payments** are remembered for an hour. Refunds worked out at the end of the hold would all be 0, so they are worked out at the conviction and paid later.
- **A retired worker's unlock** takes an hour, and used to pay out whatever bond was left, which was nothing. It would now have paid the held bond. It skips a convict, and an overturn starts it again.

## How long

A day is the claim period, but a conviction on a Friday evening would be final before anyone read it. The operator must notice, write to staff, and wait for them
to repeat the job. A week covers a long weekend with days to spare. Longer costs a cheat nothing more, and delays refunds. This is a judgement, not a measurement.

Older networks' rules have no such field, and rules never change. So 0 means a week, at whatever length of round. The first draft also put 302,400 rounds in the default
rules, which would have been half a week in `dev`, whose rounds are 1 s. Now new networks use 0 as well.

## Evidence that comes again

Referees and every gateway file the same verdict, and one that was cut off files it late. That must not undo an overturn.

| Remember | Misses |
|---|---|
| The hash of the receipt and the verdict | A second referee's verdict on the same receipt |
| The receipt | The segment's other renditions, which went to the same worker and have the same fault |
| **The worker and the segment, for all that was filed before or during the ban** | A segment that nobody filed until after the overturn |
| That the receipt is older than the overturn | A receipt has no time, and its ticket's book may be forgotten |

The remaining miss convicts the worker a second time, with its bond held again, so it costs staff one more command.
An overturn names a conviction and not a worker, or a retried command could overturn a later, true conviction.

## The worker stays up

It used to exit at its ban. A win whose gateway died before lodging it is known only to the worker, and must be claimed within a day. So a convict now keeps polling and
redeeming. The ledger refuses the redemption for good and holds the win. A refusal that asks for a retry was the other option, but the worker settles rounds in order, so one
held win would have kept it from claiming any later one.

## Engines and who files

A conviction needs an engine that was approved, and it may be retired since. Otherwise every job in flight at a retirement could be cheated on for free, and gateways that had
already dropped the cheat would disagree with the ledger.

A gateway that files a verdict sends the referee's certificate with it. The ledger keeps no list of referees' keys, and revokes by name. The revocation is checked again when the
command is applied, so that a call that was let in just before it changes nothing.

## Old logs

A conviction of version 1 or 2 must still burn at once, or a node that replays its log would disagree with one that loaded a snapshot. Commands used to keep the oldest version that
could express them, so that old and new nodes could share a log. Now all are version 3: an old node that read a new conviction would burn the bond. A test replays commands
that the released build applied, and compares the result with the snapshot that it wrote.

## What the tests saw

- On real processes, a wrong verdict banned the only worker with several books undrawn. It kept running, its wins were held and then paid, and it won again for new work.
- After a real referee's conviction was overturned, the test took 61.6 s, because the gateway set a cheat aside for a fixed minute. With gateways following the ledger instead, it takes 5.9 s.
- The simulator convicts one of three workers. In its 50 usual seeds, 130 held wins were paid, 31 were forfeited, and overturned evidence came again 58 times. With overturns twice as likely, only 4 were forfeited, which was too few to rely on.
- The linearizability test convicts and overturns through every fault. Its two runs had 38 and 27 redemptions answered as held.

## The tickets at the conviction

Gateways used to void the ticket of a wrong output, and of every output of the convict's that was not yet listed. A void is final, so an overturn could not pay for those.
Recording such voids apart, to be undone, would have needed new state. But the ledger already holds whatever a convict wins, so gateways now just leave those tickets alone.
A conviction is filed at once and a void once a round, so a cheat gains no time. An overturned worker still loses the work that it was not given.
