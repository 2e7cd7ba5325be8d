# The ledger's two large packages, split by subject

## The problem

`money.state` had 42 fields and 290 methods. Any rule could reach any field, so a channel's settings, a gateway's runs and a
book's draw were one type. `playlist` was imported by 33 packages, most of which wanted only its views and errors.

## Money

| Option | Verdict |
|---|---|
| Three packages: `funds`, `catalog`, `membership` | Not built. An account is one stored record with both settings and balances, and the frozen rules of versions 4 and 5 call all three. Most of 290 methods would be exported only for each other |
| **Three types in one package, on one log** | Chosen. The compiler keeps the catalog from the funds, and nothing is exported |

A script found each method's home from the fields that it uses, directly or through other methods.

| Type | Holds | May use | Methods |
|---|---|---|---|
| `common` | Versions, time, the feed, past requests | | 21 |
| `catalog` | Accounts, channels, takedowns | `common` | 36 |
| `membership` | Gateways, ingest processes, engines, revocations, witnesses | `common` | 20 |
| `funds` | Balances, books, bonds, the network's fund | `common`, `membership`, the accounts' balances | 117 |
| `state` | The three subjects, in 4 fields | All | 101 |

A third of the methods still span subjects: permissions, snapshots, restores and old change logs. So this is a smaller gain than was
planned. The package has 8,283 lines against 8,006, with this release's new rules. Every released fixture replays to the same bytes.

## Playlists

| | Before | After |
|---|---|---|
| Packages that import `playlist` | 33 | 19 |
| Lines of `playlist` | 7,904 | 6,810 |
| `playview`: views, entries and errors | | 982 |
| `playlist/outbox`: webhook events | | 601 |

The arbitration between senders stayed in `playlist`, as a type that sees only who is on air.

## What went with version 6

Four fallbacks served only peers of version 6: a review's first key, commands without their holder, an archive without evidence, and a
leader without the list of revoked keys. They are gone. These stay, because stored data or released files need them:

- The rules that replay logs of versions 1 to 6.
- `ledger.change_log` and `engine_hash`, which released config files have. The first also says where the archive is.
- The refusal of workers' protocols 1 and 2, which tells their operators to upgrade.
