# A gateway that is much slower than most is avoided

Replaced in part by [one-budget](one-budget.md).

This replaces [A gateway that slows down moves its channels](slowed-gateway.md). Code: `internal/gateway/health/slowness.go`, `internal/gateway/peers/slowness.go` and `moves.go`.

## The problem

In `stutter-gateway`, one of eight gateways is frozen a third of the time, for 100 to 800 ms at once. The p99 went from 60 ms to 558.
The old trigger needed a mean wait of 500 ms that lasted 300 ms. A waking gateway clears its queue sooner than that, so it never fired.
About two fifths of the slow waits were not the segment's at all: it was listed in time, and its reader was at the frozen gateway.

## The design

A gateway measures three delays of its own machine, every 20 ms: how late that timer fired, how long messages wait in its sockets, and the queue of [its link](full-link.md). It keeps the worst, halved every 7 s, and states that in its readiness.

| Step | Rule | Why |
|---|---|---|
| It turns slow | A freeze of 80 ms, a backlog of 250 ms, or a link that stays full | A timer of 20 ms then sees every freeze of 100 ms |
| It asks eight peers at once | New segments wait up to 100 ms for the answers | Headers come in a bunch after a freeze. Each that is let in stays for 2 s |
| It is avoided | Most answers since the freeze are under a third of its delay | When all freeze, all state the same. A peer works its delay out when it is asked, since its timer may not have run yet |
| The cap | Under a fifth of the gateways that it has heard are slower, or silent | All order themselves by the same numbers, so no ledger entry or election is needed. A bad stutter takes the place of a single hitch |
| It is back | Its delay is under 25 ms, or no longer three times the others' | 14 s after a freeze of 100 ms, and 37 s after one of a second |

`health` has the result as one more dependency, `Speed`, which the rows `Keep` and `Welcome` read. In a large network the cap rests on a sample of up to 80 peers, so it is about a fifth.

| Who | How it moves | How it comes back |
|---|---|---|
| A sender that streams | Its next header is refused with a referral, which `6ed46092` follows too | An ingest process already asked its first gateway. A publisher now does, at `/push/v2/welcome` |
| A sender of whole segments | The reply names another gateway | The same |
| Copies and playlist relays | The gateway asks to be spared, as one with a full link does | That lapses |
| Our player | `Tombola-Avoid` names the gateway's own URLs, so that a copy from a cache moves nobody | After 30 s |
| nginx | It sends `Tombola-Can-Move`, and gets a 502, which counts against that server | `fail_timeout` |
| Players behind HAProxy | `/readyz?stopping=404` drains the gateway, and each older connection is closed after an answer | The check passes |

The player also probes a gateway that holds a reload 100 ms past its time, and asks the next if the probe is silent for 250 ms. That is the only help against a first freeze.

**What a tenant or a worker can do.** The old trigger was the mean wait, which either could raise with slow segments. None of the three delays depends on a segment. A flood that really starves a gateway or fills its link does get it avoided, within the cap.
A refusal comes before anything is bought. Being avoided does not count as a trouble of the network, so it excuses no sender's waste.

## Figures

These are seeds 2, 3 and 4, each on 8 cores of a machine that ran three other scenarios, with the builds in turn. The host stole 3 to 20% of the CPU in the runs of seed 2, and under 0.3% in the others. Every audit was clean, and no segment was incomplete.
*Late* is over 450 ms. The second count is from 4 s after the first freeze.

| `stutter-gateway` | p99, ms | p99 until listed | Late | Late after 4 s |
|---|---|---|---|---|
| Before | 585; 600; 522 | 424; 561; 446 | 86; 100; 72 | 64; 97; 56 |
| Channels and copies move | 431; 352; 333 | 76; 58; 56 | 45; 37; 28 | 32; 36; 19 |
| Readers move too | **66; 61; 59** | 64; 60; 56 | 2; 0; 3 | **0; 0; 0** |

The second row is the third's build with the lab's readers held still. The first also lacks the hedge of copies, which came meanwhile.

| | Before | After | Target |
|---|---|---|---|
| `stutter-two-gateways`: p99 | 778; 763; 758 | 212; **388**; 235 | 250 |
| Its late after 4 s | 314; 236; 212 | 0; 0; 0 | 0 |
| `stutter-freeze`: p99.9 | 2,530; 2,510; 2,510 | 889; 784; 841, with no stall | 1,000 |
| `stutter-everyone`: gateways avoided | 0; 0; 0 | 0; 0; 0 | 0 |
| `gateway-frozen`: p99.9 until listed | 2,240; 1,900; 1,960 | **2,240; 1,910; 1,560** | 1,200 |
| Its p99; its stalls | 2,120; 1,280; 1,400, and 296; 17; 230 | 1,280; 514; 575, and **133; 14; 9** | No stall |

- **Two gateways miss in one seed.** All of its late segments are in the first 4 s. Its p99 until listed was 197, so the rest is readers, who leave a frozen gateway after 350 ms. A shorter probe would meet the target, but a viewer has 1.8 s in hand and would gain nothing.
- **`gateway-frozen` misses.** Avoiding cannot help one freeze of 9 s, so only readers gained. Its slowest segments are those whose end had gone to the frozen gateway. In the four that I traced, each was run by two workers and the one referee, which took 1.4 s beside 600 channels that moved at once.
- On cores that compilers shared, one run of `gateway-frozen` had 7,921 incomplete segments. Admission was refusing for lack of CPU from before the fault. I kept no logs of it, so I cannot say whether moves added to that.

These ran on 8 cores, of which five were shared with compilers. The host stole under 1%.

- `stutter-rtmp` had a p99 of 137; 117; 118 ms against its target of 150, and none late after 4 s.
- `gateway-slowed`, for which the old trigger was made, had no incomplete segment in one run. That includes the handling of full links.
- With the senders and readers of `6ed46092`, seed 3 of `stutter-gateway` had a p99 of 50 ms until listed, and a clean audit. Its readers do not move, so theirs was 344. No run had gateways of both releases.

### Real clients

One channel from ffmpeg by RTMP, four gateways, and Chromium. One gateway stutters as in the scenario, for a minute. [The test](avoiding-slow-gateways-real-clients.patch) times each segment's arrival in the browser against the quickest. Each cell is one run of 33 or 34 segments, first freeze included.

| The gateway that stutters | Before: over 200 ms; worst | After |
|---|---|---|
| Carries ffmpeg's channel | 3; 323 ms | 0; 97 |
| Serves our player | 7; 687 | 1; 393, at the first freeze |
| Serves stock hls.js behind HAProxy | 9; 695 | 0; 98 |
| Serves stock hls.js behind nginx | 7; 826 | 0; 98 |

About 90 ms of each worst is a steady drift of the looped film, which both builds show.

## Options that lost

| Option | Why not |
|---|---|
| Count the grace as wait, in the old trigger. This was the prototype | No cap: five of eight gateways left under 45% stolen CPU. It kept the mean wait, and nothing came back |
| A list of avoided gateways in the ledger | A commit on the path of a reaction that must take milliseconds, and none in an outage |
| Tell every gateway when one is avoided | Built, and dropped for the request to be spared, which did the same |
| Hedge every late reload at once | Each late segment would double its channel's reloads. The probe does that only for a frozen gateway. Behind a cache there is no probe, since it would reach the gateway once for each viewer |
| Close every connection of an avoided gateway | A stock player with no balancer would make a TLS handshake for each request, at a gateway that is short of CPU |
| Fail the plain `/readyz` | Some balancers then close encoders' connections |
| Move uploads too | A new owner fences the file that is in flight, and ffmpeg does not send it again. It needs the handover of a gateway that stops. Not built |
| Give an avoided gateway no grace | Not tried here. Without any grace the p99.9 had been 830 against 783, and only 2 s of segments now meet it |

## What failed on the way

| First try | What showed | Now |
|---|---|---|
| The timer used `pace.Repeat` | That rounds to 50 ms. It spun for a tenth of a core, and each freeze read 25 ms too long, so compilers on the same cores got healthy gateways avoided | A plain sleep, and a test that counts its turns |
| A slow gateway could be avoided whenever a place came free | One with a hitch of 261 ms left 20 s later | Only within 2 s of being slow |
| The largest delay named the cause | A freeze of 3 s was "short of CPU", since the measure of the backlog spans it | The backlog is ignored for 300 ms after a freeze |
| A full link needs no fresh answers, since it loses them | With 1.5% loss on all three gateways, each was avoided in turn, 3 and 4 times in two runs | A link that is filling already shows in its gateway's answers. None in two runs |
| Any headroom would do | By reading: a hitch of 100 ms could fill the other gateways | Late channels go only to gateways under 80% full |
| Each move was a refusal | Broadcasters saw "unavailable" in their channels' health | It is neither shown nor counted |

| | Before | After |
|---|---|---|
| Lines that decide and move channels | 137 | 422 |
| Their named durations | 3, and `betweenMoves` | 13 |
| Lines that move viewers, and bring publishers back | None | 104 in Go, and about 50 in the player |
