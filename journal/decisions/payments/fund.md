# Charge for what was listed, and let a fund repay the rest

**The problem.** Six known bugs were one: workers are paid once they have a segment's trailer, the listing can still fail, and only the broadcaster had money. [Each attempt to foresee the loss](../../bugs/payments/paid-for-and-not-listed.md) cost listings or wait, and none reached zero.
Waste cannot be avoided, but its payer can be chosen.

**The design.** Books, escrow, voids and payouts are unchanged. Once its own listing shows, a gateway lodges the job's stubs again as *charges*, in the next `Lodge`. Losers are dropped before the log, as stubs are, so the ledger keeps one mark for each book, and hides it until the draw.
A paid book with no charge is refunded `book_rounds` later. Silence is the default, so a gateway that dies, freezes or loses a race needs no case, and every error favours the broadcaster.

| Considered | Why not |
|---|---|
| Pay on acceptance | A second commit after the last byte |
| The ledger compares listings with tickets | It keeps only winning stubs, and listings are in other groups |
| The reserve pays | It is the broadcaster's own money |
| A gateway buys from a house account after a takeover | It covers one of the six cases, and the payer must be known before the work |
| The fund as an account with a reserved name | Every list, permit and feed would need a filter. A record of its own needed one `if`, in the forfeit |

## A share of the charges does not stop a cheat

The first design had two outcomes, with refunds bounded by a rate and by a share of the account's charges. On paper, a tenant that owns the only workers within its rate cap beats that. What it pays its own workers is free, so its charges are as large as it likes.
It then has those workers hand results in just after the deadline. They are earned, since nothing listed can have been copied, and the fund pays the share, for ever.

So there are three outcomes, and the line between the last two is whether a tenant could have caused the loss:

| Outcome | When |
|---|---|
| Charged | Its own listing shows. Or the sender surely wasted it, and the gateway has seen no trouble for 10 s |
| Repaid unasked | The renditions waited over 1 s for the ledger or a second gateway; the gateway slept over 1 s or gave up for lack of them; another gateway listed it; or the gateway says nothing |
| Flagged: owed until staff approve | All else |

The third class also settles every doubt cheaply. A publisher that retries through an outage looks like a late sender, and an encoder that flees a frozen gateway looks like one that replaced its broadcast. Flagging those neither charges an innocent account nor pays a guilty one.
Its cost is that slow workers leave staff something to approve, so staff can trust an account that runs none. The limits on rate and share stay, for a tenant that overloads a gateway on purpose.

Time spent *before* the work is not counted against the network. A sender can cause that, by holding a lease at one gateway and sending to another.

In `fund-drain`, the cheat's workers won 9,596 for gaps, all flagged, and it had 0 from the fund.
My first cheat made no gap at all: a referee takes over any job that is stuck. It needs sources that are too hard for the referee. Those also make the referee look stalled, so that 1 to 5 segments of other accounts lost a rendition in each run, as they do with 0855db6f.

## A late result is an advance, not a gift

If a result is handed in when its account is dry, the fund lends the account the price, and takes it back from the next deposit. A gift would pay a cheat after each funding: spend the deposit on one's own workers, drop their links, and hand the results in.
A loan can be kept only once, up to `max_advance`, and shows on the account. The book is then an ordinary one, so P6 and the audit needed no new case.

A tenant with its own workers could still keep one loan for each account. So [the account now pledges the void ticket](pledges.md).

## Hard cases

- **Forfeits.** A refund moves the prize in `paidBy` to the fund, with its part of a held bond's shares. A forfeit first refunds its worker's open prizes, or a short hold would let an account have both.
- **A worker's rate** is taken from its bond, which never shrinks. Its present rate could be lowered after the tickets were issued.
- **Hidden listings.** A listing can wait behind an undecided position and be removed by a leap. A gateway knows that the position before was shown in the usual case, so it reads the playlist only otherwise.
  The playlist group takes such listings out of usage only if their own leader never showed them. Otherwise a sender could erase its usage by leaping.
- **Short rules.** With `book_rounds` worth 4 s, a refund could come before the listing. It waits at least 10 s.
- **Silence is a refund, so no bill may wait for long.** An owner that ended its channel as a segment arrived left a position that never showed. The bill waited a minute, and under short rules the fund had repaid 3,486 of 17,145 by then.
  Such a segment is now charged, and any bill stops waiting after four fifths of the ledger's rounds.
- **A lost answer.** A gateway that gives up on its listing's answer reads the playlist before it bills. Otherwise a starved ledger made listed segments free.

## A silent gateway's positions go after 300 ms

They were held until the deadline if the gateway may have paid for them, so that nobody paid twice. The fund now bears the second purchase.
In `gateway-frozen` on four shared cores, p99.9 until listed fell from 4,220 to 1,230 ms at 400 channels, and 26 stalls to none. At 500 channels it fell from 4,440 to 2,020 ms, and 80 s of stalls to 2 s.

## At full size

Each audit was clean, and no refund was pending at the end. The first three scenarios ran side by side, on 8, 8 and 5 cores, and `starved` once more on 4.

| Scenario | Full fund | Empty fund | `pay_ratio`, and 0855db6f's |
|---|---|---|---|
| `gateway-frozen` | 11,739 repaid; nothing | 9,960 owed | 1.053 to 1.060; 1.054 to 1.064 |
| `ledger-blackout` | 31,244 unapproved; 4,675 repaid and 9,350 unapproved | Nothing; 4,675 owed | 1.077 to 1.083; 1.077 to 1.092 |
| `starved` | Nothing, twice | Nothing, twice | 1.050; 1.048 to 1.050 |
| `random-faults`, ten seeds | 2,992 to 24,920 repaid | 4,732 to 14,456 owed | 1.150 and 1.127; 1.151 and 1.140, on two of them |

`starved` refuses what it cannot carry, so it made no gap and had nothing to refund. In the first three, the audit excused no honest result on either build. In `random-faults` it excused four late ones in one seed.
A blackout's refunds are mostly flagged, so staff have them to approve.

The audit's `charge_lost` first excused a refund for a listed job after any fault within 20 s of its task. It now takes the gateway's own failure just after the listing. It was used at most twice in a run of `random-faults`, and never in the other three.

## The breaker goes

It held a channel's segments back after a paid gap. These are `pay_ratio`, with the gaps in brackets, on four cores of a shared machine whose load was 30 to 130. Each limit is 1.15. One run each, so only the limit is shown, and no difference.

| Scenario | With | Without |
|---|---|---|
| `starved` | 1.078 (404) | 1.050 (0) |
| `ledger-blackout`, 500 channels | 1.080 (1,235) | 1.081 (1,314) |
| `squeezed`, 600 channels to one core | 1.061 (841) | 1.058 (270) |
| `narrow-gateways` | | 1.099 (3) |
| `lossy-lines` | | 1.093 (0) |
| `overload-burst` | | 1.052 (0) |

Admission, and the rule that no trailer leaves while the ledger is silent, do nearly all of the work. In the scheduler's simulation, which has neither, two minutes of trouble waste 2,240 of 2,400 segments without the breaker and 86 with it. But all channels are back at once, where it took up to 27 s.
So the fund should cover the network's spending through its longest trouble. [The patch](breaker.patch) puts the breaker back.
