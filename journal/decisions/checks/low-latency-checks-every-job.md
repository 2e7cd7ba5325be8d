# A low-latency channel checks every job by default

## The problem

The brief says that nothing is published if it failed a check. With a sample of 5%, an outside check counted 41 shown parts that failed a later one. [Four cheaper designs failed](no-reruns.md), and checking every job works. That was an option which a user had to find, so the default broke the promise.

## The choice

From version 9, the call that turns low latency on also sets `check_percent` to 100, unless it names a rate. So does asking such a channel for the default rate, with 0. The rule is in the ledger, so it holds for the commands, the API and the console alike.

| Option | Why not |
|---|---|
| Read an unset rate as 100 whenever low latency is on | It would double the bill of channels that exist, at `finalize`, with no call of theirs |
| Refuse low latency below 100 | It breaks programs that name a rate, and some video is not worth twice the price |
| Go back to 5 when low latency is turned off | The record cannot tell a default of 100 from a chosen one, and must not lower a chosen one. The manual says to name the rate |
| A default rate for each account | Accounts have none today, and it would be a new feature |

The demo of `tombola dev` names 5, since its workers are the user's own.

## What it costs

On the simulated clock, with real ledger nodes, gateways and workers: 6 channels, 8 idle workers and 12 players for 60 s, one run each.

| | 5% | 100% |
|---|---|---|
| Pay, over that of one run of each job | 1.06 | 1.99 |
| Times that a source was sent | 1.25 | 2.24 |
| Wait for a listing: median, and 99th percentile | 30.6 and 37.7 ms | 32.0 and 39.1 ms |
| Delay of the players of parts: median, and 99th percentile | 1,470 and 1,550 ms | The same |

Every part is held for 200 ms, checked or not, and a check that began with its job ends within that. So no delay is added while workers are quick and alike.
**Not measured:** real ffmpeg, a busy fleet, and the delay from a camera to a screen. There each part waits for the slower of two workers.

## What it gives

The scenario `parts-all-checked` has two kinds of cheat that return under new keys, while workers and a gateway die. At 100%, 11 of 11 keys were caught and nothing wrong was published. At 5%, 3 of 4 were caught and 2 wrong outputs were published. One run each.

Two operators who collude can still show a part that a referee then finds wrong. Below 100%, [the limit](what-checks-cannot-promise.md) stays as it was.

## Tests

`TestTurningLowLatencyOnChecksEveryJobUnlessThatCallNamesARate`, and that scenario. The tests of players name 5, so that their load is what it was. Outside scripts that stage a cheat in parts need [the same change](low-latency-scripts.patch).
