# One view of health, and one table

Code: `internal/gateway/health`, and `observe.go` and `decide.go` in `internal/gateway/peers`.

## The problem

Callers chose among `InTouch`, `Calm`, `ShouldNotBuy`, `CannotList`, `WhyUnfit`, `WhyStranded`, `PassingOn`, `MoneyOutage` and `Fresh`. Each read its own mix of four counters (`behind`, `groupLag`, `moneyLag` and `loneLag`), two flags, three clocks and the ledger's lifelines.
Nobody could say what a gateway does in a given fault without reading all nine. A new kind of fault, such as a stutter, needed a case in each.

## The design

`health.Next` takes a snapshot and an observation, and returns the next snapshot. Each dependency has one counter: how long others have had it while this gateway has not, less the time for which none had it. Its sign and size give the state.
`Snapshot.Decide` looks an action up in a table of twelve rows. A row names its dependencies, how long a silence it bears, and a verdict for each state.

- **Whose trouble it is** changes four times a second. **Whether something is silent** is read at each call, so a lease or a deadline is never judged by a snapshot that is 250 ms old.
- **`Listing` is a dependency of its own:** all four together, at one gateway. Sending a sender away helps only if some gateway lacks nothing.
- **Health chooses where work is done, and never what is safe.** It used to decide whether a lapsed copy might be served. [Witnesses](../viewers/takedowns-by-majority.md) do that now.
- **A gateway whose port refuses connections has exited,** and is not beyond a cut. That replaces the lifelines' other job, which was to keep encoders when gateways die with the ledger. A firewall that rejects looks the same. That now costs only time: such a gateway keeps its encoders and stays ready.
- **`Key`** is the first new dependency. A gateway that finds another address under its own name fails `/readyz`, and logs that address. It took one constant, one observation and one entry in a row.

| Option | Why not |
|---|---|
| Only a state for each of the four dependencies | A gateway without the ledger would send its encoders to one without workers. The old tests forbid that |
| Silences as durations, with limits in the table | The playlist's link and the store report flags, and not durations. Three grades say what is known |
| Put the keepalive and the store's pings in here too | They are measurements, and the keepalive is also a lease with the playlist's leader. They stay where they are, and feed the observation |

## Old beside new

A throwaway test fed the old counters and the new function the same 20,000 random histories, 1,494,854 rounds in all, in which any dependency could come or go at any time.

| Decision | Rounds that differ |
|---|---|
| `Admit`, `Buy`, `List`, `Serve`, `Reassure`, `KeepEncoders` | 0 |
| `StayInBalancer` | 6.0% |
| `KeepSegments` | 3.4% |

The shortest example of each difference had one fault run straight into another. The old code carried the first one's time, or its credit, over to the second. The new code times each by itself.
The test left out a gateway that has no peer for its copies and yet gets an answer. That used to count as isolated, and no longer does. Otherwise gateways whose leases had lapsed together would all drop their encoders.

## Before and after

| | Before | After |
|---|---|---|
| Ways to ask | 9 predicates | `Decide`, with `Allows` and `Refusal` on it |
| Kinds of counter | 4 | 1 |
| Fields of `Watch`, without its `Config` | 15 | 11 |
| Its methods; those exported | 44; 26 | 33; 21 |
| Named durations of health, in `peers`, `health` and `lifeline` | 15 | 11 |
| Lines of `peers`, `health` and `lifeline`, without tests | 1,438 | 1,505 |
| Of those, pure | About 110 | 308 |

The estimate was to save 600 lines, and none was saved. The old code was terse, and most of `peers` is about referrals. What is gained is one place to read, and one to change.
