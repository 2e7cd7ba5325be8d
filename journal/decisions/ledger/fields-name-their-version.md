# A new field names its version, and the ledger enforces that

## The problem

The rule for a format change was that `permit` must refuse a new command by name until its version is active. Each feature wrote that check by hand, and nothing noticed one that was missing. A miss is costly: a follower of the last release stops at a command that it cannot read, or drops a field that the leader applies, and their money then differs.
Version 8 brings new commands and stored fields for several unrelated features at once.

## The decision

The `.proto` file says it: `[(tombola.options.v1.since) = 8]`. One walk over a message's set fields, in `internal/version`, serves both groups.

- The money group refuses such a command, in `permit` and again where any command is proposed. The second covers what a leader proposes by itself.
- A playlist group clears the field before it applies the entry. A new operation then has no kind, and is refused as invalid. That is just what the last release does with those bytes, so mixed replicas agree.
- A test compares the schema with the released one, which is kept as a fixture. Any new field that a log or a snapshot can hold must have the option.

The walk is skipped once the newest version is active, so it costs nothing after `finalize`.

| Option | Judgement |
|---|---|
| A check in each feature, as before | Rejected. Nothing shows the one that was forgotten |
| A table of field names in Go | It works, but is a second list beside the schema |
| A range of field numbers for each version | Rejected. It is invisible to a reader, and numbers were already given out by feature |
| Clear new fields from money commands too | Rejected. The caller would be told of a change that was not made |

It does not guard a changed rule, or a snapshot field that is filled too early. The fixtures do.

## The fixtures of version 7

The released build was made to record every entry that its own tests and simulations applied: 7,331 money logs and 4,214 playlist logs. A greedy choice by code coverage kept 236 and 144 of them, so that each block that any log reached is reached up to four times: 1,414 blocks of `money`, and 959 of `playlist`. They take 416 and 268 kB, and replay in about a second.
A count of accepted commands by kind showed five that no recorded log had, such as `Forget`, whose tests set up their state by hand. Those were added as logs that the released code then applied.

The folders come from a run of the released program with a restore, two convictions, three recordings and a clip. The test starts this build on them, and compares what its commands print with what that release printed. So it does not depend on any package's insides.

## What raising `Oldest` changed

The active version is never below `Oldest`, so data of version 6 goes to 7 with its first command. Two known issues that needed version 6 to be active went with that. I had not foreseen that a backup of an early release now also gets version 7's leap, so that its live playlists are empty after a restore, as any other's are.

`Encode` had used `Oldest` as the least version of a command. That would have changed the bytes of the entry that `ledger create` adds at every release, for no reason, so it now stays at 6.

## An old node drops new fields

A ledger node of `6ed46092` ignores a field that it does not know, does the rest, and reports success. Every new setting of a channel would meet that during an upgrade.

| Option | Result |
|---|---|
| Each caller first reads the active version | One more call, which every new command must remember |
| Nodes name their version in the answer, and the client complains ([the patch](old-node-drops-fields.patch)) | True, but late: the channel has been made, without its setting |
| **A request with a new field goes to a path that begins `/v8`** | The old node answers 404 and does nothing. It follows from the field's option, so nobody has to remember it |

Only staff's and owners' calls do this. Gateways and other nodes send new fields that an old node may safely drop.
