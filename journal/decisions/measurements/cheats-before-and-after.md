# Do cheats do better than on `f416694f`?

[Three short runs](cost-of-version-7.md) each listed more wrong outputs than any of the release's, and two had a p99.9 that was 400 ms worse. Their records were not kept. These runs, of `f416694f` and `5f0e129a` on four shared cores, kept theirs. **They show no difference.**

## Wrong outputs

A cheat's wrong outputs before its first failed check are the sample's luck. Only those after it could show that a dispute or a ban had become slower.

| | `f416694f` | With the fixes |
|---|---|---|
| `cheats.yaml`, 400 channels, 150 s: keys that failed a check | 41 | 37 |
| Listed before that check, and after | 223; 4 | 204; 12 |
| Honest workers' jobs that ran again, of about 83,000 | 5.54% | 5.43% |
| Twelve cheats that come back under new keys, 80 s: keys | 263 | 277 |
| Listed before, for each key | 5.7 | 5.3 |
| Listed after, for each key | 0.29 | 0.19 |
| The latest of those, from the failed check | 183 ms | 226 ms |

Other gateways hear of a dispute at their next read of the ledger, within 250 ms, which fits the last row. A sample of 5.5% gives about 17 outputs for each key. It is fewer here since a conviction has the cheat's siblings checked.
The totals of `cheats.yaml` now span 181 to 273 in five runs of the release, and 216 to 336 in five with the fixes. The run with many keys has seven times the cases, and points the other way.

## The tail

A segment that an `endless` cheat holds waits for the answer to a cancel, and then for a referee: about 1.5 s. Such a run has some 20 to 40 slow segments in 36,000, so its p99.9 falls on either side of that step by chance.

| Sixteen `endless` workers, 70 s | `f416694f` | With the fixes |
|---|---|---|
| Segments that they held | 179 | 156 |
| Waits over 1 s | 47 | 51 |
| p99.9, ms | 1,970 | 2,000 |

## `signers_net_gain`

It is missed if any group that signs has lost no bond when the run ends. The four guessers get 30 to 50 wrong outputs in such a run, so at 5.5% they all escape in about one run of nine. Here they escaped with 28. That is why the scenario lasts 600 s.

A compiler starved the last 11 s of the first run with the fixes, so its waits are not given.
