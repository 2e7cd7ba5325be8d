# Books of tickets, with exactly one winner

## The problem

12,000 jobs a second cannot each be a ledger entry, so pay is by lottery. Ten gateways spend one account
without talking to each other, and two things must hold: an account never owes more than it has, and a
winner is paid in full.

## What others do

**Livepeer** (`spec/streamflow/pm.md` in livepeer/wiki; read as far as the reserve's claiming rules). A ticket has a face
value and a probability, and wins by itself, from the sender's signature and a secret of the recipient's.
Nothing is set aside for it. A win beyond the deposit is taken from a reserve that is split evenly among the
active orchestrators, each only up to its share; the spec has the recipient limit its own exposure.

**MicroCash** (Almashaqbeh, Bishop and Cappos, 2020, arXiv 1911.08520; only its abstract and the opening of its
introduction were at hand). One escrow backs many concurrent tickets, and a lottery that needs only hashing
has a fixed rate of winners. We take the idea of fixing the number of winners from it.

## Options

All at odds of 1 in 1,000: `go test -v -run 'Overspend|LockedCapital' ./internal/ledger/money`.

**Independent tickets, nothing locked.** Tickets worth exactly the funds, 20,000 runs of a model:

| Funds, in prizes | Runs that overspent | Winnings left unpaid | Funds needed to cover 999 runs in 1,000 |
|---|---|---|---|
| 10 | 41.5% | 12.4% | 2.10 × |
| 100 | 46.8% | 4.0% | 1.33 × |
| 1,000 | 48.9% | 1.2% | 1.10 × |

No margin makes it certain, and small accounts need the largest.

**Independent tickets with each prize locked, and books.** Both on the real state machine, for one channel
of four jobs a round. A locked ticket is a book with one ticket and the rest void.

| | Overspend | Mean escrow, in prizes | Purchases for 1,000 jobs |
|---|---|---|---|
| A lock for each ticket, drawn as late as a book | None | 994 | 1,000 |
| A lock for each ticket, drawn after 10 s | None | 20 | 1,000 |
| Books | None: paid out exactly the funds, at all three sizes | 1.02 | 1 |

The thousandfold capital that locking is said to need is true only at equal delay. Drawing soon brings it down
to twentyfold, so the stronger objection is the last column: a lock is a ledger write, which the lottery was
there to avoid. The test buys each book as the last ends; a gateway that fetches ahead holds up to one more.

We chose books.

## Where we differ

| | Why |
|---|---|
| A prize is in escrow before its tickets exist. Livepeer's is not. | Gateways need no coordination, and workers need not watch an account's balance. Our reserve only keeps checks paid. |
| The ledger draws the seed. Livepeer's two parties do it between them. | Our ledger nodes are trusted. There is no exchange before a ticket, and no order among tickets. The cost is that a worker learns of a win up to ten minutes later. |
| A ticket names its job and can be voided. Livepeer's names none. | Pay can depend on the result. It needs the later draw: a void must be made in ignorance of who wins. |
| One winner in a small book, where MicroCash has one escrow for a long run of tickets. | A book belongs to one run of one gateway, so nothing about it need survive a restart. A slice can have any width, so prices can differ without changing the odds per unit. |

## How large a book

A gateway may sit on two books for jobs and two for re-runs. If nine gateways bought when the deposit was full
and then went idle, they hold 9 × (2 + 2/4) / 260 = 8.7% of it, hence a share of 1/260. Model gateways on the
real machine (`-run NineTenths`):

| Deposit, in jobs | Issued, one gateway busy | Issued, ten busy | Books bought, ten busy |
|---|---|---|---|
| 1,000 | 90.7% | 97.2% | 294 |
| 10,000 | 92.1% | 99.6% | 1,106 |
| 100,000 | 91.8% | 100.0% | 1,764 |
| 1,000,000 | 96.5% | 100.0% | 2,785 |

The price is paid by the ledger: an account with under 260,000 jobs of deposit gets less than full books, and one
near empty buys a book for each segment. No other share was measured.

## Decided by argument

- **Settled books are forgotten after an hour.** At 100 books a second, a day's would be 8.6 million; an hour's
  already make a snapshot of 52 MB. A forgotten book cannot pay, and a late copy of its order cannot buy it
  again, because the order names a draw that has passed. For the same reason a book that is all void is
  remembered until after its draw, though its money goes back at once.
- **A seed is proposed once, for one round.** A log entry fixes everything before it, so whoever sees an uncommitted
  seed can put no void ahead of it. If the entry is lost, the next leader draws another. Seeds have since been fixed earlier,
  and kept secret: see [lodged-tickets.md](lodged-tickets.md).
- **Rounds are paced by observation.** A node proposes a round only a full round after it saw the last. That
  needs no clock in the log and no care at elections. A round lasts its time plus one commit.
- **Only half of a bond refunds.** Refunding all that accounts paid a cheat looks harmless, since nobody gets back
  more than they paid. But a cheat who is its own customer pays itself prizes at no cost, and the refund would
  hand it the bond.
- **A worker signs its consent.** Otherwise any operator who saw a new key could join it first and take its prizes.
- **Transfer ids are kept by caller and record.** One shared list would let any account's owner push out the id of
  the admin's deposit, whose retry would then count twice.

## What went wrong

The client's first version said why no node had answered, and a test showed that the RPC library replaced that with
"deadline exceeded". It also tried nodes in the network file's order, which after a rolling restart would have
left every worker polling the same one.
