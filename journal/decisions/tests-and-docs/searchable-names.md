# Names that a reader would search for

## The problem

A review found private words on every main path, such as docket, lodge and pulse. A glossary explained some of them,
but nobody who looks for disputes or keepalives would search for those words.

| Was | Is |
|---|---|
| docket | `disputes.Store` on a ledger node, and `disputes.Tracker` in a gateway or referee |
| exhibit | evidence record |
| lodge | register (tickets) |
| notes | gap reports |
| homes | playlist relays |
| pulse | keepalive on a link and of an encoder; `FeedSummary` in a gateway's report |
| Bar, Told | `ChannelControl`, `DeliveredEvent` |
| seat, door | admission slot, accept queue |
| Leisure, excuse | `ReadDelay`, `burstAllowance` |
| boaster, dear, duty | overstating worker, expensive, recorder role |

That changed 354 files, with 2,205 lines added and 2,193 removed. Older entries of this journal keep the old words.

## What kept its name

Whatever another release or a user sees by name: the call `Lodge`, `DocketService`, files that end in `.exhibit`, the stage `lodge`,
metrics, and the lab's strategy `boast`. Protobuf's binary form has no names of messages or fields, so most of those changed.
The money command `lodge` did not, since the ledger prints commands as JSON.

## How, and what went wrong

One script renamed identifiers, comments and prose, each by rules for a set of files. A typed tool would have left comments, test names
and the manual as they were. One rule for the whole tree would have been wrong: "note" is also a plain verb in many places, a
publisher's "home" is no relay, and "pulse" had three meanings.

The first run had two faults that no compiler sees. Reading every changed comment and string found one, and a check of the planted edits the other.

- A random test lists its commands in one string. `bar` became two words there, so the test would have stopped sending that command.
- A planted fault named `c.lodge` in generated code, which keeps its name.

Planted edits match text, and that can also go wrong when the text still matches. After the [split of money](../ledger/ledger-by-subject.md),
`s.book(` was found inside `s.funds.book(`, and the edit gave `s.fund_`. So compile each edit, and do not only count its matches.
