# Playlist commands and snapshots as protobuf

## The problem

One struct of 38 fields served 21 operations. Four hand-written encoders were stacked, one for each log version, and the rules tested
`beforeV5` or `released` on 32 lines. A new field needed a new format, and so a stop of the whole ledger. Low-latency parts, upload owners and
upgrades on air all need new fields.

## The design

Each operation has a message of its own, and the machine works on those messages. An entry is a byte that names the encoding, and then a `Batch`.
Results and changes cross the link as messages too. A window keeps each entry encoded as a field of a `Change`, so a push or a snapshot is still a copy of bytes.

Old entries never become messages. `old_log.go` decodes them to the old struct, and `old_rules.go` calls today's rules and adds what that version did differently.
Nobody waits for the result of a replayed command, so only the state had to match. That let most old branches leave the live rules:

| Old rule | Same effect on the state as |
|---|---|
| A request that was older than the holder's is refused | A command that waits |
| A fenced broadcast's upload that is being sent again becomes a gap | An Open that waits, and then a gap |
| Before version 5 no gap was announced | Today's Start, with two fields cleared afterwards |

A group writes snapshot 4 until its first protobuf entry, since the next entry may be an old one too. So state that only old rules use has no protobuf form, and
a replay can be compared with the released program's snapshot byte for byte.

## Options

| Option | Judgement |
|---|---|
| Keep the flat struct, and convert to messages at the edge | Not built. A field would be added in four places, and the struct would stay |
| Freeze a whole copy of the old machine | Not built. The live rules would be cleanest, but 2,500 lines would exist twice |
| Put the old flags in the messages | Not built. A gateway could then send them, and reach the old rules |
| Strings that must be UTF-8 | No. A codec string or a viewer's channel name could then make a snapshot fail to encode |

## Is it the same machine?

The released program replayed 600 random logs that go from version 2, 3 or 4 up to 5, and all its transcripts, and wrote a snapshot after every entry.
Of 48,679 snapshots, 48,578 came out with the same bytes. The other 101 differ only in a list of uploaders that were ordered off. That was read only by the rules of
logs that no release wrote, which are deleted, so it is now skipped. Twelve of those logs are in the tests.

The first run had 433 real differences. All came from a `Told` with a turn that no sender can give, so the generator was wrong.

## Cost

On four cores of a busy AMD EPYC, this change alone against its parent. The whole-ledger rows are three runs in turn of `BenchmarkLedger`, with five nodes and 6,000 channels.

| | Before | After |
|---|---|---|
| Cores a node | 0.169; 0.193; 0.178 | 0.181; 0.190; 0.179 |
| The leader's | 0.338; 0.383; 0.352 | 0.371; 0.395; 0.352 |
| Wait at p50, ms | 6.5; 7.1; 6.5 | 6.5; 6.9; 7.3 |
| `BenchmarkSegment`: decode and apply an Open and a Decide | 9.6 to 10.4 µs, 20 allocations | 12.0 µs, 48 |
| A snapshot of 1,500 channels, off the group's goroutine | 15 ms, 15.2 MB | 28 ms, 14.2 MB |

So decoding is slower, by about 2 µs on each node, of the 300 that a segment costs all five. That is within the noise of the whole. Generated decoders (vtprotobuf) were not tried.
