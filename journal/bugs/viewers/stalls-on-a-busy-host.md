# 52 stalls a viewer-hour, against a target of 3

**Found by** [one run](../../decisions/measurements/three-versions.md) of `low-latency-kestrel`, on a busy host. `2521ac8b` had had none, so it looked like a regression.

Three builds then ran that scenario in turn, with `--set duration_s=60`, on the same three cores. Each run has 3.2 viewer-hours.

| Stalls a viewer-hour | With the cores to itself | With compiling and tests beside it |
|---|---|---|
| `2521ac8b` | 0.9 | 32 |
| `f416694f` | 0.9, 0.3 | Not run |
| `b98a0ef5` | 0, 0.0 | 93 |

**No regression showed.** The scenario needs 2.2 of its three cores, and both old and new builds stall when other work takes some.
That other work was not planned, and differed between the two runs, so 32 and 93 cannot be compared. Nothing was changed.
