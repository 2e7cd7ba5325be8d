# The journal

Each entry records one decision: the problem, the options that were tried, their numbers, and what went wrong.
An entry describes the code and the figures of its day. [The manual](../README.md) describes today's.

Where a later entry replaced a design or its figures, in whole or in part, the last column names it. The charts in this folder belong to the entries that show them.

## A segment's path

| Entry | Subject | Replaced |
|---|---|---|
| [streaming](streaming.md) | Jobs start at a segment's first frame, so the wait is no longer a whole transcode | |
| [streaming-tradeoffs](streaming-tradeoffs.md) | The size of a chunk, whether a ladder stays together, and what is sampled | |
| [streaming-push](streaming-push.md) | The form of a request that carries a segment while it is captured | |
| [buying-once](buying-once.md) | A late step that fails does not start the segment again | |
| [second-copy](second-copy.md) | A listed segment outlives any one gateway | |
| [store-by-channel](store-by-channel.md) | A smaller store, which also counts viewers' downloads | |
| [takeovers](takeovers.md) | Moving the channels of a dead or frozen gateway without buying them twice | In part by [slow-or-gone](slow-or-gone.md) and [backlogs](backlogs.md) |
| [slow-or-gone](slow-or-gone.md) | Telling a starved gateway from one that is gone, so that nothing is bought twice | |
| [backlogs](backlogs.md) | The order of work after a lost gateway, a blackout or a rolling restart | |
| [publisher-failover](publisher-failover.md) | When a publisher leaves a gateway | In part by [takeovers](takeovers.md) |
| [sending-encoders-away](sending-encoders-away.md) | What a gateway that is cut off does with its encoders | In part by [positions](positions.md) |

## Ingest

| Entry | Subject | Replaced |
|---|---|---|
| [segmenter](segmenter.md) | Where to cut, whatever the keyframe interval | |
| [streaming-segmenter](streaming-segmenter.md) | What can be promised of a segment before its end is known | In part by [interleaving](interleaving.md) |
| [interleaving](interleaving.md) | Tracks that come late, in clumps or not at all | |
| [pauses](pauses.md) | Video that pauses while the audio goes on | In part by [interleaving](interleaving.md) |
| [first-frame](first-frame.md) | A handshake alone does not start a broadcast | In part by [takeovers-and-backlogs](takeovers-and-backlogs.md) |
| [takeovers-and-backlogs](takeovers-and-backlogs.md) | Stalls, the dates of a backlog, and rival encoders | |
| [upload-order](upload-order.md) | What an upload's answer means, and telling a retry from a restart | |
| [quirks](quirks.md) | Streams that ffmpeg plays and Tombola did not | |
| [picture-changes](picture-changes.md) | Why a picture may not change inside a segment | |
| [srt-handshakes](srt-handshakes.md) | What an SRT handshake proves, and what it cannot | |
| [rtmp-reads](rtmp-reads.md) | Reading RTMP with fewer wakings and copies | |

## Scheduling

| Entry | Subject | Replaced |
|---|---|---|
| [mailbox](mailbox.md) | One goroutine owns the scheduler, in place of a lock | |
| [fewer-layers](fewer-layers.md) | What was taken out of the scheduler and payments, and a trim that keeps channels whole | |
| [stale-sends](stale-sends.md) | What has gone stale does not leave a link | |
| [routing](routing.md) | Predicting a job's time, and choosing its worker | In part by [routing-by-wait](routing-by-wait.md) |
| [routing-by-wait](routing-by-wait.md) | Choosing a worker by the wait that it would add | |
| [hedging](hedging.md) | When to start a second copy of a whole segment's job | In part by [streaming](streaming.md) and [rescue](rescue.md) |
| [rescue](rescue.md) | Hedges are limited by room, and a withholding operator goes on trial | |
| [tail](tail.md) | Slow and frozen workers in the slowest segments | In part by [freezes](freezes.md) |
| [few-workers](few-workers.md) | A gateway that draws few workers | |
| [freezes](freezes.md) | Trials at noticing a frozen worker sooner | |
| [trimming](trimming.md) | A short fleet costs top renditions, and not segments | In part by [fewer-layers](fewer-layers.md) |
| [lines](lines.md) | Placing work by what a worker's line delivers | In part by [lanes](lanes.md) |
| [lanes](lanes.md) | Several connections for a lossy line | |
| [full-links](full-links.md) | Workers whose uplinks are full | In part by [lines](lines.md) |
| [blame](blame.md) | Whether a failure is the worker's or the source's | |
| [worker-capacity](worker-capacity.md) | A worker's capacity is measured CPU | |
| [urgent-first](urgent-first.md) | A full worker runs the segments that are waited for first | |
| [idle-cores](idle-cores.md) | Where a full fleet's cores go | |

## Overload

| Entry | Subject | Replaced |
|---|---|---|
| [falling-behind](falling-behind.md) | Why a short lack of CPU became a lasting collapse | In part by [admission](admission.md) |
| [admission](admission.md) | One controller, with a level for each channel | In part by [admission-yes-or-no](admission-yes-or-no.md) and [trimming](trimming.md) |
| [admission-yes-or-no](admission-yes-or-no.md) | Admission only admits or refuses, and the scheduler trims | In part by [admission-pace](admission-pace.md) |
| [admission-pace](admission-pace.md) | Admitting at the pace of the evidence, by the whole machine's use | |
| [buying-in-overload](buying-in-overload.md) | Why an overloaded gateway bought renditions again | |
| [readers](readers.md) | Viewers get the CPU that broadcasts leave | |
| [memory-budget](memory-budget.md) | Making `memory_mb` a bound | |

## A gateway's CPU and memory

| Entry | Subject | Replaced |
|---|---|---|
| [gateway-cpu](gateway-cpu.md) | The cost follows the number of wakings | In part by [gateway-memory](gateway-memory.md) |
| [full-bitrate](full-bitrate.md) | A gateway's CPU against the floor for moving its bytes | In part by [socket-calls](socket-calls.md) |
| [socket-calls](socket-calls.md) | Raw socket calls saved too little to stay | |
| [gateway-memory](gateway-memory.md) | Pacing the collector by pointers, and not by media | |
| [gateway-wakings](gateway-wakings.md) | What is left between a gateway and a bare relay | |

## Transcoding

| Entry | Subject | Replaced |
|---|---|---|
| [engines](engines.md) | Running ffmpeg so that every machine gives the same bytes | In part by [streaming-engine](streaming-engine.md) and [concealment](concealment.md) |
| [engine-builds](engine-builds.md) | An engine is one build of ffmpeg | |
| [streaming-engine](streaming-engine.md) | An engine that works while the segment arrives | |
| [rate-control](rate-control.md) | Rate control for an encoder that starts cold | In part by [cheaper-recipe](cheaper-recipe.md) |
| [ladder-cpu](ladder-cpu.md) | Where a ladder's CPU goes | In part by [cheaper-recipe](cheaper-recipe.md) |
| [cheaper-recipe](cheaper-recipe.md) | Less CPU for a channel, and what it does to the picture | |
| [starting-ffmpeg](starting-ffmpeg.md) | What ffmpeg's start and end cost | |
| [frame-rate-caps](frame-rate-caps.md) | Dropping the same frames on every machine | |
| [renditions](renditions.md) | Which renditions a channel gets | |

## Checking and convicting

| Entry | Subject | Replaced |
|---|---|---|
| [checking](checking.md) | Sampling, colluders, and workers that deliver nothing | |
| [structural-check](structural-check.md) | What a worker can still choose in an unchecked output | |
| [failed-checks](failed-checks.md) | Two ways in which an output that failed its check could be listed | |
| [doubts](doubts.md) | An output that owes a check is judged even after its segment ends | |
| [verdicts](verdicts.md) | A referee's verdict acts before the ledger has it | |
| [concealment](concealment.md) | Playing a damaged source without convicting anyone | In part by [undefined-pixels](undefined-pixels.md) |
| [undefined-pixels](undefined-pixels.md) | Proving that honest runs cannot differ, before a conviction | |
| [held-bonds](held-bonds.md) | A convict's bond is held, so that a conviction can be overturned | |

## Paying

| Entry | Subject | Replaced |
|---|---|---|
| [tickets](tickets.md) | Books of tickets, with exactly one winner | |
| [ticket-log](ticket-log.md) | How a worker keeps its tickets on disk | |
| [lodged-tickets](lodged-tickets.md) | A win that needs neither its worker nor its gateway | |
| [unread-results](unread-results.md) | Guessing whether a cancelled job's result came in time | By [acknowledged-cancels](acknowledged-cancels.md) |
| [acknowledged-cancels](acknowledged-cancels.md) | A worker's answer to a cancel decides whether it is paid | |
| [late-voids](late-voids.md) | A draw that comes before its voids | |
| [damaged-sources](damaged-sources.md) | Paying for a source that does not decode | |
| [prices](prices.md) | Prices follow CPU, and caps refuse a source | |
| [usage](usage.md) | Counting usage where positions are decided | |
| [operators-records](operators-records.md) | What an operator can check of its pay and its convictions | |

## The ledger

| Entry | Subject | Replaced |
|---|---|---|
| [playlists](playlists.md) | Order and the 6 s rule without wall clocks | |
| [playlist-reads](playlist-reads.md) | Reads that never go back, and how much to batch | |
| [leases](leases.md) | One commit after a segment's last byte | |
| [positions](positions.md) | Disputes, suspensions and refused segments live in the playlist group | |
| [money-format-4](money-format-4.md) | Transfer ids, names, staff's limits and secrets | |
| [revocation](revocation.md) | Revoking keys, and keeping strangers out | |
| [ledger-recovery](ledger-recovery.md) | Recovering a node whose disk may be old | |
| [restores](restores.md) | A restore must not pay twice | |
| [slow-leaders](slow-leaders.md) | A leader with a slow disk, and a leader left alone | |
| [ledger-batching](ledger-batching.md) | What a commit costs | In part by [ledger-memory](ledger-memory.md) and [one-leader](one-leader.md) |
| [ledger-memory](ledger-memory.md) | A node's heap and snapshots under ten times the load | |
| [ledger-packets](ledger-packets.md) | A node with a hundred gateways | In part by [one-leader](one-leader.md) |
| [one-leader](one-leader.md) | One leader for all groups, and one rule for batches | |

## Viewers

| Entry | Subject | Replaced |
|---|---|---|
| [player](player.md) | Checking proofs in a browser, and playing on through trouble | |
| [playlist-tags](playlist-tags.md) | What playlists declare, and the time | |
| [cache-configuration](cache-configuration.md) | A cache that keeps one channel's trouble from the others | |

## Platforms and staff

| Entry | Subject | Replaced |
|---|---|---|
| [http-api](http-api.md) | An HTTP API beside the ledger | |
| [tenants](tenants.md) | What a customer's token may do | |
| [broadcast-ends](broadcast-ends.md) | Who says that a broadcast has ended | |
| [webhook-delivery](webhook-delivery.md) | When a broadcast has started, and how events are delivered | |
| [console](console.md) | A console that costs the ledger little | |
| [status-blame](status-blame.md) | Whom the console blames | |
| [slow-segments](slow-segments.md) | The record of why each slow segment was slow | |
| [deployment](deployment.md) | Following the deployment guide under systemd | |
| [dev-demo](dev-demo.md) | A demo that two cores can carry | |

## The lab

| Entry | Subject | Replaced |
|---|---|---|
| [lab](lab.md) | Measuring from outside | |
| [lab-cores](lab-cores.md) | Giving the lab's workers cores | |
| [lab-cpu](lab-cpu.md) | A cheaper lab | |
| [lab-squeeze](lab-squeeze.md) | Starving a machine on purpose, and calling a run off | |
| [lab-links](lab-links.md) | Links, CPU budgets and sweeps | |
| [lab-players](lab-players.md) | The lab's players, and its broadcasters' mishaps | |
| [lab-real-video](lab-real-video.md) | Real video in the lab | |
| [lab-shocks](lab-shocks.md) | Shocks, lossy lines and RTMP load | |
| [audit](audit.md) | Checking the promises against a run's record | |
| [audit-allowances](audit-allowances.md) | What the audit excuses, and why | |

## Measurements of the whole network

| Entry | Subject | Replaced |
|---|---|---|
| [baseline](baseline.md) | The first build that could be measured | By [baseline-whole-segments](baseline-whole-segments.md) |
| [whole-segment-figures](whole-segment-figures.md) | The first release's figures, with workers that never shared a core | By [baseline-whole-segments](baseline-whole-segments.md) |
| [baseline-whole-segments](baseline-whole-segments.md) | Whole segments, as the baseline for streaming | |
| [scale](scale.md) | Ten times the load | |
| [real-machines](real-machines.md) | Streaming on several machines | |
| [shocks-measured](shocks-measured.md) | Each shock beside the last release, and what got worse | |
| [lab-first-runs](lab-first-runs.md) | Scenarios that had never been run, and what they showed | |
| [streaming-figures](streaming-figures.md) | All figures of the first streaming release | By [the manual](../docs/performance.md) |
| [failover-at-peak](failover-at-peak.md) | Lost gateways and ledger nodes at peak load | In part by [takeovers](takeovers.md) |

## Tests, reviews and words

| Entry | Subject | Replaced |
|---|---|---|
| [fault-tests](fault-tests.md) | Fault tests on real processes | |
| [test-suite](test-suite.md) | A suite that passes every time | |
| [simulated-clocks](simulated-clocks.md) | Unit tests that no slow machine can fail, and a shorter suite | |
| [panics](panics.md) | What a panic does | |
| [code-review](code-review.md) | A second reading of the code that holds the money and the checks | |
| [spec-review](spec-review.md) | The code against its standards and libraries | |
| [second-reading](second-reading.md) | A checker written from the promises alone, and a reading of each changed test | |
| [words](words.md) | Using the field's own words | |
| [manual](manual.md) | What the manual leaves out | |
