# What the slowest segments wait for

Follows [the scheduler's part of the tail](tail.md).

## The problem

`half-kestrel` waited 41, 104 and 212 ms at p50, p99 and p99.9, for targets of 35, 90 and 170. A run has only 90 segments past p99.9, and needs 32 quiet cores.

## The model

So the model that was once thrown away was written again, and kept. It plays a scenario against real schedulers and the lab's own simulated cores, on a simulated clock. A minute takes 35 s of one core.

```sh
go test ./internal/lab/fleet -run Model -v -scenario half-kestrel -set seed=2 -stories 100
```

It has no network, ledger or real CPU. It gave 31, 65 and 156 to 193 ms. That put p99 outside the scheduler, in [the gateway's garbage collector](../gateways/cores-for-the-collector.md).
Its slowest 90 segments waited for these, as the mean of four seeds:

| The last result was of | Segments | Because |
|---|---|---|
| A rerun | 47 | A worker froze or died in the last half second. Noticing takes about 140 ms, and the top rendition 430 |
| A check | 16 | It started late, on a random worker, and took 450 to 720 ms. Its first worker was lost, or the first copy's worker was accused |
| A first copy | 14 | One job was five times slower than usual, yet each chunk was within the grace of 150 ms |
| A referee | 12 | The frozen worker had the whole source, and could still differ |

## Each change in the model

Four seeds of 90,000 segments. p99.9 lies on a cliff, where the reruns begin, so the mean of the slowest 0.2% is the steadier figure.

| | p99.9, ms | Mean past p99.8 | |
|---|---|---|---|
| Before | 193; 190; 156; 173 | 255 | |
| Only: three slow chunks in a row buy a hedge | 158; 211; 120; 120 | 247 | Kept |
| Only: a late check goes to an idle referee | 176; 182; 177; 177 | 242 | Kept |
| Both | 98; 97; 122; 127 | 207 | Each had hidden the other's gain |
| Both, and a late rerun's top rendition on a referee | 99; 97; 99; 122 | 195 | Too little for moving paid work to referees |
| Both, and six choices of worker in place of three | 102; 111; 167; 99 | 209 | |
| Both, and no rerun beside a referee that must run anyway | 101; 130; 152; 106 | 211 | |

The trials are in [a patch](slowest-segments.trials.patch) against `40dd3faa`. As built, with their limits, the two changes give 121, 141, 108 and 124.

**A check cannot go to the idlest worker,** because a cheat can always seem idle. A referee cannot cheat, so it may be chosen by speed. It takes a late check only while half of its cores stay free, counting a whole core for each late task.
Credit is a rate, and would have let a lost gateway's checks queue there.

**Slow chunks are timed one by one,** so a real engine's slow start is one slow chunk. The rule should seldom fire on ffmpeg, where such a job falls behind real time and is hedged already. It was not measured there.
