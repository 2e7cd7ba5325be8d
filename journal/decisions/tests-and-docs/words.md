# The field's own words

**The problem.** `internal/` had 38 sibling folders, and its nouns were private metaphors: a purse with pockets, a room with seats behind a gate, a shelf.
Nobody searches for those. `run` meant an attempt at a job, a gateway's lifetime, a lab's execution and a sequence of segments.

**What was chosen.** Identifiers, file names and comments take the usual word, and [the glossary](../../../docs/reference/glossary.md) defines the ones that stay.
Names that users see do not change, because a script that breaks gains nothing from a better word. So the API still says `run` for an incarnation,
a metric still has the label `strangers`, and `proof.Source.LeadIn` is the pre-roll.

Identifiers were renamed through the type checker, since replacing text cannot tell the meanings of `run` apart. That still gave `attempt` two meanings
in the audit, a try at a job and a failed push, so the second became `PushAttempt`.

**How we know that users see no change.** The programs of `19020d4` and of `cdc6399` were compared:

| What | How | Names in `19020d4` | Gone |
|---|---|---|---|
| Commands, arguments, flags, their defaults and variables | `--help`, recursively, in both programs | 474 | 0 |
| JSON fields and their types | 27 commands and two files of a running `tombola dev` | 540 | `engine_hash`, which the changelog lists |
| Metrics and their labels | `/metrics` of that network's nodes | 115 | 0 |
| The lab report's fields and their types | The released `smoke.yaml` under both labs | 227 | 0 |
| JSON and YAML tags, for what those did not print | The source | 421 | 0 |
| The protobuf API | `buf breaking` | | 0 |

**Keeping the map true.** The old map grouped packages by layer, in prose, and after the move many of its names no longer existed.
It now has one row for each folder, which is longer but can be tested. `tools/doccheck` does that, and follows every relative link and anchor.

**The quick check** is `go vet` and all unit tests without the race detector: 48 s on eight shared cores, with no cached results. Two packages take
nearly 30 s each, but they run beside the rest, so there is no list of fast packages to keep up.
