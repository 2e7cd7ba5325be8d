# Measuring from outside

**The problem.** The headline figure is a 99.9th percentile while nodes fail, and the promises are about what
clients see. A node's own counters can show neither: a paused gateway counts nothing. So the lab is made of
clients, and the report and the audit read only what those clients sent and got back.

All runs below shared one 32-core machine with other work. They show that the lab works, and are not the product's figures.

## The record must outlive kill -9

A worker that is killed must not take its last tickets with it, or the audit of pay has holes exactly where it
matters. A buffered file loses them, and a write for each event is some 25,000 system calls a second at the
reference load. Events are copied into a shared mapping instead, with the kind byte last. Neither of the other two
was built. A playlist is recorded as the entries that changed since the same reader's last one, which keeps
every fact that the audit needs. A 55 s run at the reference size left 369 MB.

## The observer is a CDN, not a player

With one fixed gateway, a 15 s pause would count as a 15 s wait for segments that every other gateway had listed.
The observer moves on when a segment is overdue by twice its service time plus 200 ms. That patience is part of
the wait, so a failover's tail cannot read much under 1 s. In a run on an overloaded machine all 24,000 readers
were redialling twice a second, so the patience now grows with each failure.

A channel's broadcaster and observer share a process. A wait then needs no agreement between clocks, and each of
several hosts can reduce its waits to a histogram by itself.

## Cutting off, and wrong clocks

- Proxies would put an extra copy of every byte on the measured path, and cannot tell which node dialled. Instead
  the run moves into its own network namespace, each node gets a group id, and nftables marks connections by it.
  The first rule, `ct mark set meta skgid`, is refused for its types; a map from group to mark does it. The price is root.
- Go reads the clock without libc, and a time namespace shifts only the monotonic clock. The lab builds both
  programs with an overlay of `time.Now`. Log lines of one ledger node then read 23:52, 02:28 and 23:44 in turn.

## Showing that the sample does not leak

A test that colluders cannot beat the sample means something only if they do beat a leaky build. Ours pays checks
from the same book as first runs. The colluders mark jobs as unchecked, and we count how many were checked.

| Their rule | Real build | Leaky build |
|---|---|---|
| The next ticket in the book is for another segment | 457 marked, upper bound 7.9% | 395 marked, upper bound 18.9% |
| The same rendition's next ticket is exactly one ladder further on | 49 of 1,445 (3.4%) | 10 of 1,260 (0.8%) |

The scenario's own sum predicts 3.1% for the second row. The first rule was a wrong guess: it did worse against the leaky build,
probably because a check is then the last ticket of its segment, so the rule picked the checks themselves. The second
rule also failed once, on a machine so busy that the lab ran a second late: 6.8% and 5.6%. A hedge counts as a second run.

## Mistakes in the lab that looked like the product's

- The lab's broadcaster skipped a refused position. The next accepted segments then waited for it to become a
  gap: medians of 2,010, 4,010 and 6,040 ms around top-ups. The real publisher reuses the position, and now the lab's does.
- Renditions in overload were counted by when they were due, so the backlog that drained afterwards made the
  fleet seem to do 107% of its capacity. They are now counted when they are seen.
- Two reference runs at once left 108,660 of 120,000 segments incomplete. `lab_late_ms`, whose 99th percentile
  was 3,270 ms, is there to show such a run for what it is.
