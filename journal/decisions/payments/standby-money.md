# Standby money: the cell sells books from a part of each deposit

## The problem

A gateway bought its books from the money group, and registered each ticket there before it listed the segment.
So 60 s without that group made gaps of 2,683 of 3,000 segments. The aim is five minutes with none, whether the group is dead or only out of reach and still drawing.

A prototype removed the waits. It showed that the books in hand last about 15 s, and that books bought ahead by each gateway do not help a channel that moves.
It carried 300 s only by having one house account pay for everyone, which let an empty account broadcast and needed a weaker audit.

## Three designs

These figures are arithmetic, not measurements. They are for 6,000 accounts with one 720p30 channel each, which spends 280 a second with its checks, or 92,000 in 330 s.
Such a network buys about 22 ordinary books a second.

| | 1. The cell holds books that are bought ahead | 2. A house pays, metered against escrow | **3. The cell holds an allowance, and sells books from it** |
|---|---|---|---|
| Whose tickets | The account's | The house's. The audit must learn a second payer | The account's |
| Locked, for each account | 185,000: two sets of books, so that one is left if a gateway dies | 92,000, and 148,000 of the network's own | Nothing leaves the deposit. Half of it is set aside, up to 2,000,000 a channel |
| Ledger traffic in calm | 96 books bought and 96 voided a second, since each is good for only 250 of its 600 s. 400,000 more books are remembered | About 12 books a second | One small entry a round, and one amount when a deposit has changed by a quarter |
| A more expensive source than was guessed | Runs out early. 2160p60 costs 4.8 times as much | The same | Covered, up to 2160p60 at the rate cap |
| A gateway dies | Its bound books are lost whole: half of the standby. A second death stops the account | The others' house books need room for its channels | It takes along what is left of its open books, each at most a sixteenth of the allowance |
| A withdrawal | Waits for the books to be given back | Waits for the escrow | Waits for one exchange |
| New for workers | A book that names no gateway, and a binding that the cell signs | Nothing | Nothing |
| Afterwards | Bindings, tickets | Tickets, and a second billing of accounts by the meter | Sales, tickets |

The third was built. It has the first's tickets and the second's counter. The first design's cost comes from making books before they are needed: they then age, and their sizes are guesses.

## How it works

- **The money group** sets a part of each deposit aside. It stays in the deposit, so no balance changes and `funds.low` comes when it did. Sales, withdrawals, arrears and advances take only the rest. Only the cell's own entries lower it.
- **The cell** has the same amounts as allowances. A gateway that cannot reach the money group makes one call to it in place of three: orders, tickets, charges, voids and tallies. Each call becomes a numbered entry in a queue.
- **The cell's leader** hands the queue over in batches of about 6,000 stubs, 25 ms apart. The money group applies each number once, and opens the books that the cell sold.
- **The gateway** names the draw, from the last round that it heard and its own monotonic clock. With the default rules that is over 330 s after that round, so no standby book is drawn while an outage can last. With `book_rounds` too short for that, a standby book is as short as any other, and is closed as if the rounds went on.
- **Nothing settles early.** A gateway's reports call a draw unsettled until the money group has every entry that tells of it. A dead gateway's books wait while the cell is silent or has a backlog. A book that is handed over after its draw starts its waits then.
- **A restore** begins a new life. The money group then grants nothing, and keeps what is set aside, until the cell has dropped its allowances and handed over all that it sold. A restore can draw up to 300 rounds at once, so workers are told no new seed until then, or for 330 s.

## Smaller choices

| Choice | Why |
|---|---|
| Half of the deposit, and not an estimate of spending | An account that is off air has no spending to go by, and its broadcast must be able to start. Setting aside costs nothing |
| Nothing below 200 times the rate cap | Such an account could not last the outage anyway, and it can spend its last coin with no exchange |
| All of a gateway's tickets go by the cell until its last sale is handed over | The money group ignores tickets of a book that it does not know. Two queues, by book, would have been faster to switch back and twice the code. [That was wrong](../../bugs/payments/one-standby-book-sent-all-tickets-to-the-cell.md), and they now go by book |
| The cell's refusal is "unavailable", and not "no funds" | The account may be rich, and an outage must not disconnect its encoder |
| Orders to the cell have ids of their own | The same order may be waiting at the money group, which may have sold it |
| An ordinary book waits for its voids only `book_rounds`, as before | The audit holds it to that. In a longer cut, a void ticket can win and a listed job can go uncharged. The fund bears both, and no account or worker does |

## The first runs

Each is one run with seed 1, of 110 channels on three cores of a busy machine, with 1.3 to 1.8% of the time stolen. Both audits were clean, after every draw.

| | Segments | Incomplete, but for the suspended channel | Stalls | Wait at p99: whole run; as the outage ends |
|---|---|---|---|---|
| `money-outage` | 18,823 | 0 | 0 | 83 ms; 111 ms |
| `cell-cut-off` | 44,578 | 0 | 0 | 89 ms; 114 ms |

Both missed one target, which is not about money: a suspension took 7.7 s. [The cell's entry](../ledger/cells.md) has that.
In `cell-cut-off` the fund repaid 5,418 of the 8,431,892 that accounts paid, so the charges that waited in the cell came in time.

The prototype's p99 reached 1.6 s as a larger outage ended. One run of `outage-money` with 400 channels, 200 accounts, no recorders and 120 s without the group had none of 32,000 segments incomplete.
Its worst 5 s had a p99 of 112 ms as the outage began, and 75 ms after it ended. It did not wait for the draws, and 0.2% of the time was stolen.

Setting money aside could make an account run dry early. It does not. `empty-pockets` with 200 channels on its poor account, four gateways and three ledger nodes, once for each build:

| | Refused, of 12,100 | Share of the funds that was issued | From a top-up to the next listing |
|---|---|---|---|
| `6ed46092` | 3,665 | 96.3% | 131 ms |
| With standby money | 3,673 | 97.0% | 59 ms |

## The size of the queue

The cell knows no seeds, so it cannot drop the losing tickets as the money group does. `BenchmarkHandingOverAFullOutage` in `internal/ledger/standby` queues 330 s of 6,000 channels, which is 4 million tickets and their charges. Each row is one run on a busy machine.

| Stubs are kept | Queue | Batches | CPU for a batch, both sides: median, p99 |
|---|---|---|---|
| Whole | 343 MB | 1,321 | 6.1 ms, 20 ms |
| **As numbers, with one table of books' ids and workers' keys** | 57 MB | 1,194 | 5.3 ms, 19 ms |

With its pauses and commits, that handover should take a little over a minute. That has not been run on real nodes.

## Wrong guesses

- I first had a report name the cell's last entry, and the money group ignore its `unsettled` until it had that. With a steady trickle of entries it would never have had it. The gateway now keeps the first draw of each entry.
- I gave a book that is handed over late its own copy of its seed. The ledger took any book with a seed and a winner for a convict's, and gave its prize back. The simulation of a 20-minute cut found that.
- A book that was handed over had to fit in the deposit less what was still set aside. After a restore, a withdrawal that is carried over can leave less than that, and the book was dropped in silence. It now needs only the deposit, and the fund advances any rest.
- Hiding seeds until the cell's reset seemed enough for a restore. But `ledger resume` can draw its 300 rounds later, and a gateway that missed it would name a public draw. A gateway that last saw the ledger paused now buys nothing from the cell.
- The cell answered a sale as soon as it was committed, as the money group does. A test killed the only node a tenth of a second after a sale, and the restore lacked the book, because the archive had not written it yet. A sale now waits for most archives, for up to 500 ms. Books are bought ahead, so only a broadcast's first segment can notice.
- The first simulation passed with five of the gateway's rules taken out, because the cell and the gateways always found the money group again in the same second. It now delays the cell by 20 s. Each of 17 planted faults fails a test.

## Left open

- If the cell's group fails after an outage but before the handover, segments that have tickets of standby books are not listed. Gateways stop using those books 5 s after the outage.
- A restore while the cell has a backlog can draw enough rounds at once to end the waits of ordinary books. The fund then bears a listed job or a void ticket.
- An allowance grows only by the money group's grants. What is void of a standby book does not return to it during the outage.
