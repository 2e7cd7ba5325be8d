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

## Bugs since `21d8135`

Each says who found it, how it showed, its cause, its fix, its test and its cost. [The README](../README.md#known-issues) lists those that are open.

| Entry | Subject |
|---|---|
| [account-deleted-in-pause](account-deleted-in-pause.md) | An account that was deleted in a restore's pause got its money back, and stayed deleted |
| [accused-siblings-listed](accused-siblings-listed.md) | An accused worker's other renditions were listed unchecked |
| [accused-takes-bond-back](accused-takes-bond-back.md) | An accused cheat could take its bond back while no referee ran |
| [add-stops-ledger](add-stops-ledger.md) | `ledger add` stopped the ledger until the newcomer had its snapshot |
| [added-node-gets-no-disputes](added-node-gets-no-disputes.md) | Disputes were not filed with a ledger node that had been added |
| [api-call-lands-after-its-repeat](api-call-lands-after-its-repeat.md) | A call that had timed out was made after its repeat |
| [api-odd-input](api-odd-input.md) | Five odd inputs got the wrong answer from the API |
| [audio-under-another-id](audio-under-another-id.md) | Audio that the PMT listed under another id was silent |
| [balancer-cuts-draining-encoder](balancer-cuts-draining-encoder.md) | The manual's balancer cut the encoders of a draining gateway |
| [blank-lines-uncount-head](blank-lines-uncount-head.md) | Two empty lines switched the count of a head's lines off |
| [boasting-pair-captures-checks](boasting-pair-captures-checks.md) | Two workers that overstated their speed got a channel's jobs and all their checks |
| [bond-paid-twice](bond-paid-twice.md) | A bond was paid out twice |
| [books-drawn-without-voids](books-drawn-without-voids.md) | Books were paid out without their voids |
| [bought-twice-after-a-cut](bought-twice-after-a-cut.md) | A gateway that was cut off from its peers bought segments that others then bought again |
| [bought-twice-after-a-death](bought-twice-after-a-death.md) | After a gateway's death, a segment was bought by both of the next two |
| [bought-twice-after-a-hiccup](bought-twice-after-a-hiccup.md) | A publisher that was silent for 2.2 s had its segment bought twice |
| [bought-twice-after-a-pause](bought-twice-after-a-pause.md) | A gateway that paused for half a second had a segment bought twice |
| [bought-twice-after-a-reset](bought-twice-after-a-reset.md) | A segment that was sent again to the same gateway was paid for nearly twice |
| [broadcast-numbers-after-restore](broadcast-numbers-after-restore.md) | A restore gave a publisher's broadcast number to another encoder |
| [burst-takes-channel](burst-takes-channel.md) | A stream over its cap took the channel, or escaped the cap |
| [busy-referee-drops-doubts](busy-referee-drops-doubts.md) | An unfinished check was forgotten while the referee was busy |
| [cache-503-without-cors](cache-503-without-cors.md) | A cached 503 lost its headers |
| [cache-key-poisoning](cache-key-poisoning.md) | One client's odd URL was served to every viewer |
| [cancel-unread-behind-trailer](cancel-unread-behind-trailer.md) | A starved worker finished jobs that had long been cancelled |
| [capped-publisher-falls-behind](capped-publisher-falls-behind.md) | A cap on the bitrate put a publisher seconds behind |
| [channels-are-kept-for-ever](channels-are-kept-for-ever.md) | Deleted channels counted for ever, and idle ones lay outside `memory_mb` |
| [chunk-time-blames-workers](chunk-time-blames-workers.md) | A sender's word on its chunks could have workers blamed |
| [chunks-lose-pictures](chunks-lose-pictures.md) | Video that joins late and steps back at once lost pictures to chunks |
| [cleared-then-rejected](cleared-then-rejected.md) | A second referee could bar an output that the first had cleared |
| [colour-change-convicts-nobody](colour-change-convicts-nobody.md) | A source whose colour changed convicted nobody |
| [console-false-sentences](console-false-sentences.md) | The console's false sentences |
| [console-prices-by-a-guess](console-prices-by-a-guess.md) | The console named the wrong account as running dry |
| [conviction-announced-again](conviction-announced-again.md) | A conviction was announced again after a restore |
| [convicts-debts-lapse](convicts-debts-lapse.md) | A convict got no ticket for a result that it had earned |
| [copy-of-listed-output-is-paid](copy-of-listed-output-is-paid.md) | A worker was paid for copies of outputs that were already listed |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since `21d8135` cost |
| [customer-fills-change-log](customer-fills-change-log.md) | A customer with no money filled every node's change log |
| [customer-holds-off-suspension](customer-holds-off-suspension.md) | A customer that kept changing its channel kept staff from suspending it |
| [cut-off-gateway-holds-upload](cut-off-gateway-holds-upload.md) | A gateway that was cut off held an upload until it was too late to send elsewhere |
| [dead-connection-takes-channel](dead-connection-takes-channel.md) | A dead connection took the channel from the live one |
| [dear-worker-hides-shortage](dear-worker-hides-shortage.md) | Workers above the rate cap hid a shortage |
| [deleted-channel-comes-back](deleted-channel-comes-back.md) | A deleted channel came back with its key |
| [dev-kills-its-ledger](dev-kills-its-ledger.md) | On a busy machine, `tombola dev` killed a ledger node as it stopped |
| [dev-overwrites-admin-key](dev-overwrites-admin-key.md) | `tombola dev` overwrote a real network's admin key |
| [dispute-lost-with-every-node](dispute-lost-with-every-node.md) | An open dispute was lost if every ledger node was replaced |
| [dispute-starves](dispute-starves.md) | A large dispute never reached a referee |
| [documents-disagreed](documents-disagreed.md) | The documents disagreed in thirteen places |
| [doubts-starve-checks](doubts-starve-checks.md) | Doubts took a referee from live checks, and each gap made another doubt |
| [dropped-encoder-blamed](dropped-encoder-blamed.md) | A gateway hung up on encoders, and the console then blamed them |
| [dry-account-gets-gap](dry-account-gets-gap.md) | An account's last segment was taken, worked on unpaid, and became a gap |
| [early-payout-swallows-later-withdrawal](early-payout-swallows-later-withdrawal.md) | A payout whose withdrawal was lost swallowed a later one |
| [eased-tests](eased-tests.md) | Tests that had been eased after they failed |
| [empty-config-sections-start](empty-config-sections-start.md) | A config file with an empty section started a node on its defaults |
| [empty-http-listens-everywhere](empty-http-listens-everywhere.md) | An empty `gateway.http` listened on every interface |
| [empty-node-revives-old-history](empty-node-revives-old-history.md) | An empty node brought the ledger from before a restore back to life |
| [end-misses-a-broadcast](end-misses-a-broadcast.md) | `end` missed some senders, and stopped others |
| [ended-uploader-goes-on](ended-uploader-goes-on.md) | An uploader that was ended went on, and threw its successor off |
| [events-through-restore](events-through-restore.md) | Events through a restore |
| [evidence-lost](evidence-lost.md) | A dispute was lost with its gateway, or after 30 s |
| [evidence-not-copied](evidence-not-copied.md) | A ledger node that was replaced got no evidence |
| [failed-accept-ends-a-port](failed-accept-ends-a-port.md) | One failed accept left a port open and dumb |
| [failed-bytes-at-another-gateway](failed-bytes-at-another-gateway.md) | Bytes that failed at one gateway were listed by another, after a ledger outage |
| [failed-bytes-listed-on-retry](failed-bytes-listed-on-retry.md) | A gateway listed the bytes that it had seen fail, when they were sent again |
| [failed-write-stack-trace](failed-write-stack-trace.md) | Some failed writes ended a ledger node with a stack trace |
| [fast-clock-not-told](fast-clock-not-told.md) | "An RTMP encoder is not told that its clock is too fast" did not repeat |
| [fast-clock-undoes-restore](fast-clock-undoes-restore.md) | A lost ledger's fast clock makes a redo take a restore for undone (open) |
| [fetches-fail-in-a-starved-restart](fetches-fail-in-a-starved-restart.md) | Listed segments got 503 while starved gateways restarted |
| [finding-lost-in-restart](finding-lost-in-restart.md) | A referee's finding was lost if the nodes restarted during a ledger outage |
| [first-refusal-has-no-metric](first-refusal-has-no-metric.md) | A fresh gateway had no metric for refusals |
| [follower-with-hung-disk](follower-with-hung-disk.md) | A follower whose disk had hung said that it served |
| [founding-node-calls-others-strangers](founding-node-calls-others-strangers.md) | A new ledger's last node told staff to move folders away |
| [frozen-gateway-behind-the-cache](frozen-gateway-behind-the-cache.md) | Behind the shipped cache, a frozen gateway stalled viewers for 7 s |
| [frozen-peer-keeps-room](frozen-peer-keeps-room.md) | A gateway that froze in the middle of a copy kept room at its peer |
| [full-disk-drops-change-lines](full-disk-drops-change-lines.md) | A full disk dropped lines of the change log |
| [full-docket-frees-second-cheat](full-docket-frees-second-cheat.md) | One cheat filled the docket, and the next went free |
| [fuller-log-loses-conviction](fuller-log-loses-conviction.md) | A redo with a fuller log cannot bring back an overturned conviction |
| [fuller-log-mixes-deposit-and-reserve](fuller-log-mixes-deposit-and-reserve.md) | A redo with a fuller log leaves deposit in the reserve |
| [funds-event-twice](funds-event-twice.md) | `funds.empty` came twice within seconds |
| [gap-listed-later](gap-listed-later.md) | An upload that became a gap was listed behind it |
| [gap-without-event](gap-without-event.md) | Gaps made no event, and other events died with a gateway |
| [gateway-pause-blamed-on-encoders](gateway-pause-blamed-on-encoders.md) | A gateway's pause was put down to its encoders |
| [gateway-pause-ejects-workers](gateway-pause-ejects-workers.md) | A gateway that was paused for 4 s ejected its workers |
| [handback-to-full-link](handback-to-full-link.md) | A leader hands its groups to a follower whose link is full |
| [handed-in-result-finds-account-dry](handed-in-result-finds-account-dry.md) | A result that was handed in late went unpaid if its account had run dry |
| [handed-in-result-not-recorded](handed-in-result-not-recorded.md) | The audit took the pay for a handed-in result for a ticket with no result |
| [hang-up-test-failed-once](hang-up-test-failed-once.md) | The test of a publisher that hangs up failed once |
| [hedges-fed-a-backlog](hedges-fed-a-backlog.md) | Hedges fed the backlog of a fleet that barely fitted |
| [held-picture-repeats-captions](held-picture-repeats-captions.md) | A held picture repeated its captions |
| [honest-accused-for-a-day](honest-accused-for-a-day.md) | Disputes without evidence had honest work bought twice for a day |
| [https-buries-uploader](https-buries-uploader.md) | Viewers took uploaders by HTTPS off the air |
| [https-port-memory](https-port-memory.md) | Unfinished handshakes took a gateway past its memory |
| [https-upload-sent-to-http](https-upload-sent-to-http.md) | An upload by HTTPS was redirected to plain HTTP |
| [hung-change-log-blocks-stop](hung-change-log-blocks-stop.md) | A hung change log kept a node from stopping |
| [hung-change-log-holds-snapshots](hung-change-log-holds-snapshots.md) | A hung change log holds up the money group's snapshots (open) |
| [hung-follower-fires-no-alert](hung-follower-fires-no-alert.md) | A follower with a hung disk fired no alert |
| [hung-peer-keeps-node-waiting](hung-peer-keeps-node-waiting.md) | One peer with a hung disk kept an empty ledger node from serving |
| [idle-fleet-refuses-for-good](idle-fleet-refuses-for-good.md) | One grainy source made an idle fleet refuse plain ones for good |
| [idle-worker-closes-admission](idle-worker-closes-admission.md) | Idle workers that overstated their capacity closed admission |
| [jobs-after-a-suspension](jobs-after-a-suspension.md) | Jobs started up to 4 s after a suspension |
| [jump-is-judged-too-soon](jump-is-judged-too-soon.md) | A jump of the clock was judged before its measure had come |
| [jumps-in-pauses](jumps-in-pauses.md) | A jump of the clock in or near a pause lost frames |
| [killed-search-frees-cheat](killed-search-frees-cheat.md) | A referee's killed ffmpeg counted as damage, and freed the cheat |
| [large-command-causes-elections](large-command-causes-elections.md) | A large command caused elections for ever on a slow link |
| [large-snapshot-never-arrives](large-snapshot-never-arrives.md) | A large snapshot never reached a node with an empty disk |
| [last-call-splits-a-ladder](last-call-splits-a-ladder.md) | A segment that ended late was listed with one of the four renditions that were paid for |
| [lasts-counts-spent-escrow](lasts-counts-spent-escrow.md) | "Lasts" counted money that was spent |
| [late-gaps](late-gaps.md) | Gaps came after their 6 s |
| [late-result-or-copy](late-result-or-copy.md) | A result after its listing: work, or a copy? |
| [late-track-loses-frames](late-track-loses-frames.md) | A track's first long lateness loses its frames |
| [leader-on-a-full-link](leader-on-a-full-link.md) | A leader whose link was full kept the lead |
| [leads-in-checks](leads-in-checks.md) | Four leads in checks, from reading |
| [leads-in-clients](leads-in-clients.md) | Leads from the tests of clients |
| [leap-among-b-frames](leap-among-b-frames.md) | A leap at a B-frame lost the rest of its GOP |
| [leaps-starve-gap-events](leaps-starve-gap-events.md) | Long runs of gaps held up other channels' gap events |
| [ledger-wait-booked-as-compute](ledger-wait-booked-as-compute.md) | A pause of the ledger was put down to workers |
| [link-port-memory](link-port-memory.md) | Strangers on a gateway's link port took 1 GiB |
| [listing-commits-after-finding](listing-commits-after-finding.md) | A listing committed after its own check had failed |
| [live-gateway-taken-for-gone](live-gateway-taken-for-gone.md) | A gateway with two links to a leader was taken for gone |
| [lone-gateway-lists-one-copy](lone-gateway-lists-one-copy.md) | A gateway whose peers were absent listed with one copy |
| [lone-uploader-fenced](lone-uploader-fenced.md) | A lone uploader got 409 after a pause of the ledger |
| [lone-uploader-is-its-own-rival](lone-uploader-is-its-own-rival.md) | An uploader was taken for a rival of its own |
| [long-heads-on-node-ports](long-heads-on-node-ports.md) | A head could have thousands of lines on the ledger's port, the link's and the console's |
| [long-outage-has-no-gaps](long-outage-has-no-gaps.md) | After an outage of over 256 s, the lost segments had no gaps |
| [lost-disk-while-adding-third-node](lost-disk-while-adding-third-node.md) | One crash and one lost disk lost fundings while a third node was added |
| [low-cap-closes-admission](low-cap-closes-admission.md) | An account with a low rate cap had other accounts refused |
| [lower-rate-declines-jobs](lower-rate-declines-jobs.md) | An operator that lowered its rate had its own worker decline jobs |
| [member-order-ignored](member-order-ignored.md) | The order of `--member` was ignored |
| [modest-withholder-is-never-hedged](modest-withholder-is-never-hedged.md) | In a trimmed fleet, a withholder that stated a tiny capacity was never hedged |
| [moved-encoder-loses-segment-to-cap](moved-encoder-loses-segment-to-cap.md) | An encoder that moved lost a segment to its channel's cap |
| [negative-offsets](negative-offsets.md) | Negative composition offsets lost and bunched pictures |
| [new-node-serves-without-disputes](new-node-serves-without-disputes.md) | Two nodes that lacked disputes vouched for each other |
| [old-disk-of-grown-ledger](old-disk-of-grown-ledger.md) | A ledger that was grown from one node split on an old disk |
| [old-key-fences-new-encoder](old-key-fences-new-encoder.md) | An encoder with a rotated key threw the new one off |
| [old-name-escapes-limits](old-name-escapes-limits.md) | A deleted name escaped staff's limits |
| [old-token-reaches-new-account](old-token-reaches-new-account.md) | A forgotten account's token reached the next account of that name |
| [older-backup-revives-what-release-closed](older-backup-revives-what-release-closed.md) | A second restore redid what the first release had closed |
| [one-address-takes-handshakes](one-address-takes-handshakes.md) | One address could take every HTTPS handshake |
| [one-customer-stalls-api](one-customer-stalls-api.md) | One customer's lists stalled the API for staff |
| [open-group-convicts-nobody](open-group-convicts-nobody.md) | An open group of H.264 with zeros convicted nobody |
| [orientation-lapses](orientation-lapses.md) | A picture turned back after its third keyframe |
| [outbox-dropped-by-wrong-clock](outbox-dropped-by-wrong-clock.md) | A gateway that restarted a day later deleted its unfiled disputes |
| [overturn-pardons-later-verdict](overturn-pardons-later-verdict.md) | A redone overturn also pardoned a later verdict |
| [owner-escapes-cap-in-pause](owner-escapes-cap-in-pause.md) | An owner escaped staff's limits while the ledger was paused |
| [owner-has-a-channel-forgotten](owner-has-a-channel-forgotten.md) | An owner could have a suspension and its usage forgotten |
| [paid-for-and-not-listed](paid-for-and-not-listed.md) | Work that is paid for can become a gap |
| [paid-segment-refused-for-memory](paid-segment-refused-for-memory.md) | An encoder's segment could be refused for memory after it was mostly paid for |
| [parameter-set-lost-with-its-frame](parameter-set-lost-with-its-frame.md) | A parameter set was lost with the frame that brought it |
| [past-senders-keep-the-places](past-senders-keep-the-places.md) | Senders that had gone kept their places in a gateway's registry |
| [pause-drops-encoders](pause-drops-encoders.md) | A gateway that woke from a pause dropped its encoders as idle |
| [pause-uses-up-unlock-period](pause-uses-up-unlock-period.md) | A restore's pause used up the time to convict a retired worker |
| [paused-ledger-admits-broadcasts](paused-ledger-admits-broadcasts.md) | A paused ledger let encoders on air, with only gaps |
| [paused-peer-holds-up-node](paused-peer-holds-up-node.md) | A peer that was paused in mid-copy kept a node from serving |
| [peers-full-link](peers-full-link.md) | With one peer, a gateway took that peer's full link for its own |
| [player-after-restore](player-after-restore.md) | After a restore, an open player waited for positions to catch up |
| [player-calls-gaps-late](player-calls-gaps-late.md) | The player called a run of gaps late, once its playlist had been empty |
| [player-ended-says-losing-video](player-ended-says-losing-video.md) | The player never said that a broadcast had ended, if it ended in a gap |
| [player-false-sentences](player-false-sentences.md) | The player's false sentences |
| [player-keeps-removed-quality](player-keeps-removed-quality.md) | The player froze when its chosen quality left the ladder |
| [player-only-steps-down](player-only-steps-down.md) | The player froze while a higher rendition was listed |
| [player-pauses-itself](player-pauses-itself.md) | The player paused itself for good |
| [player-replays-after-outage](player-replays-after-outage.md) | The player played old video again after an outage of the ledger |
| [player-shows-old-proof](player-shows-old-proof.md) | The player showed one segment's proof while it played others |
| [player-silent-on-a-slow-link](player-silent-on-a-slow-link.md) | The player did not say that the connection was too slow |
| [player-sound-only-misses-a-broadcast](player-sound-only-misses-a-broadcast.md) | On "Sound only", the player missed a broadcast without sound |
| [player-stops-at-a-4xx](player-stops-at-a-4xx.md) | The player stopped at a proxy's refusal, though other gateways had the video |
| [positions-of-a-cut-off-gateway](positions-of-a-cut-off-gateway.md) | A cut-off gateway's last segments got no gap |
| [publisher-floods-own-uplink](publisher-floods-own-uplink.md) | After one dip, a publisher flooded its own uplink for good |
| [publisher-hides-why-start-failed](publisher-hides-why-start-failed.md) | A publisher did not say why it could not start |
| [publisher-https-dead-connection](publisher-https-dead-connection.md) | Over HTTPS, a publisher never replaced a silent connection |
| [publisher-only-taken-by-stream-key](publisher-only-taken-by-stream-key.md) | The stream key alone took a publisher's channel off air |
| [publisher-slow-path](publisher-slow-path.md) | A publisher let a segment die on a slow path |
| [publisher-succeeds-on-empty-input](publisher-succeeds-on-empty-input.md) | The publisher succeeded on an empty input |
| [publisher-through-restore](publisher-through-restore.md) | A publisher stayed off air after a restore |
| [publishers-word-waives-check](publishers-word-waives-check.md) | A publisher's word could waive a check |
| [rate-raised-in-mid-job](rate-raised-in-mid-job.md) | A worker raised its rate in mid-job, and was paid twenty times the cap |
| [recalled-result-paid-twice](recalled-result-paid-twice.md) | A result that was handed in late could be paid twice |
| [recalls-outside-memory](recalls-outside-memory.md) | Segments that were kept for late results lay outside `memory_mb` |
| [redo-forgets](redo-forgets.md) | A redo that forgets nothing |
| [redo-funds-a-namesake](redo-funds-a-namesake.md) | A redo gave one customer's money to another of the same name |
| [redo-hides-short](redo-hides-short.md) | A second redo hid a short withdrawal |
| [redo-late-file-out-of-order](redo-late-file-out-of-order.md) | A change log that was found late undid later changes |
| [redo-repeat-deletes-channel](redo-repeat-deletes-channel.md) | A repeated redo deleted a new channel |
| [redo-stuck-after-two-empty-disks](redo-stuck-after-two-empty-disks.md) | After a recovery from two empty folders, `redo` refused every log |
| [redone-changes-not-logged](redone-changes-not-logged.md) | What a redo had made was in no new change log |
| [referee-disk-delays-ban](referee-disk-delays-ban.md) | A referee whose disk stalled banned nobody |
| [referee-unit-lacks-path](referee-unit-lacks-path.md) | The referee's unit did not find the recommended ffmpeg |
| [referees-cut-caught-nobody](referees-cut-caught-nobody.md) | A test of bans sometimes had nobody to ban |
| [refused-edits-use-allowance](refused-edits-use-allowance.md) | Edits that a node sent on to the leader used up their owner's allowance |
| [refused-encoder-fences](refused-encoder-fences.md) | A sender that was refused still took the channel off air |
| [refused-position-became-a-gap](refused-position-became-a-gap.md) | The first segment after funds returned became a gap |
| [refused-uploader-ends-broadcast](refused-uploader-ends-broadcast.md) | A refused uploader closed the first one's playlist |
| [refused-with-third-unspent](refused-with-third-unspent.md) | An account with uneven frames was refused with 40% of its deposit unspent |
| [relative-change-log](relative-change-log.md) | The change log was not where staff would look for it |
| [release-without-redo](release-without-redo.md) | A release went ahead after a redo that had failed |
| [remove-loses-conviction-evidence](remove-loses-conviction-evidence.md) | Replacing ledger nodes over a slow link lost the evidence of convictions |
| [remove-while-disputes-copy](remove-while-disputes-copy.md) | A node could be removed while another was copying its disputes |
| [removed-segment-lost-with-gateway](removed-segment-lost-with-gateway.md) | A segment that had left the playlist died with one gateway |
| [reopen-takes-withdrawal-twice](reopen-takes-withdrawal-twice.md) | `redo --reopen` took one withdrawal twice |
| [repaired-copy-out-of-reach](repaired-copy-out-of-reach.md) | A repaired copy could land where no fetch looked |
| [repeated-decoding-time](repeated-decoding-time.md) | Two pictures of a segment got one decoding time |
| [replace-all-ledger-nodes](replace-all-ledger-nodes.md) | Moving every ledger node took the network down |
| [replaced-is-last-word](replaced-is-last-word.md) | A channel went off air with `replaced` as its last event |
| [replaced-node-takes-change-log](replaced-node-takes-change-log.md) | The guide to replacing a node threw its change log away |
| [replicas-number-notices-differently](replicas-number-notices-differently.md) | Replicas numbered one moment's notices differently |
| [reserve-pays-for-segments](reserve-pays-for-segments.md) | The reserve paid for new segments |
| [rest-outlasts-its-sharers](rest-outlasts-its-sharers.md) | A channel's rest outlasted the channels that it made room for |
| [restart-skips-segments](restart-skips-segments.md) | A broadcast that started again skipped segments |
| [restarted-film-taken-for-retries](restarted-film-taken-for-retries.md) | A film that was replaced early is taken for retries when it is sent again |
| [restore-forfeits-overturned-bond](restore-forfeits-overturned-bond.md) | A restored ledger forfeited a bond that staff had given back |
| [restore-forgets-bans](restore-forgets-bans.md) | A restore let a convicted cheat back in |
| [restore-reverts-engines-and-caps](restore-reverts-engines-and-caps.md) | A restore put back engines, caps and settings in silence |
| [restore-shrinks-refund](restore-shrinks-refund.md) | After a restore, a cheat's payers got no refund |
| [restore-splits-ledger](restore-splits-ledger.md) | A node that missed a restore joined it, and the ledger split |
| [result-not-handed-in](result-not-handed-in.md) | Two kinds of result were never handed in on the next link |
| [retired-keys-starve-gateways](retired-keys-starve-gateways.md) | Retired and banned keys made a small fleet look large |
| [retried-upload-is-new](retried-upload-is-new.md) | An upload that waited for the one before it was listed after its 6 s |
| [retry-after-holds-all](retry-after-holds-all.md) | One channel's `Retry-After` or 410 silenced every gateway |
| [revoked-admin-key-goes-on-serving](revoked-admin-key-goes-on-serving.md) | A console and an API outlived their admin key |
| [rising-rate-loses-frames](rising-rate-loses-frames.md) | Frames were lost or misplaced when their rate rose |
| [rollback-silences-change-log](rollback-silences-change-log.md) | After an upgrade was tried twice, no change was logged |
| [rollback-then-restore](rollback-then-restore.md) | A redo made the changes of an upgrade that staff had gone back from |
| [rolling-restart-loses-moved-encoder](rolling-restart-loses-moved-encoder.md) | A rolling restart lost the frames of an encoder that had just moved |
| [running-through-a-restore](running-through-a-restore.md) | Gateways, workers and consoles kept what a restored ledger had forgotten |
| [sample-rate-taken-for-a-stray](sample-rate-taken-for-a-stray.md) | Sound at a new sample rate was restamped at the old one |
| [second-audio-track-replaces-first](second-audio-track-replaces-first.md) | A second audio track replaced the first |
| [second-disk-stops-network](second-disk-stops-network.md) | A hung change log on the leader stopped the network |
| [second-restore-replays-old-changes](second-restore-replays-old-changes.md) | A second restore brought back changes from before the first |
| [segments-dated-by-their-reading](segments-dated-by-their-reading.md) | A starved gateway listed segments 18 s late |
| [senders](senders.md) | Who may take a channel |
| [short-broadcast-without-events](short-broadcast-without-events.md) | A broadcast could list video and make no event |
| [sick-referee-makes-gaps](sick-referee-makes-gaps.md) | A referee whose engine failed turned good segments into gaps |
| [silent-encoder-resumes](silent-encoder-resumes.md) | A silent encoder came back on air by itself |
| [silent-referee-loses-checked-rendition](silent-referee-loses-checked-rendition.md) | A rendition that two operators had made was paid for and left out |
| [silent-slides-never-play](silent-slides-never-play.md) | Silent video with one picture in a segment does not play |
| [silent-worker-loses-pay](silent-worker-loses-pay.md) | An honest worker that was silent for over 8 s lost the pay for results that it had made |
| [slide-takes-the-next-uploads-time](slide-takes-the-next-uploads-time.md) | An upload's last slide took the time of the motion after it |
| [slides-taken-for-jumps](slides-taken-for-jumps.md) | Slow video with B-frames was taken for a jump of the clock |
| [slow-evidence-blocks-filings](slow-evidence-blocks-filings.md) | Evidence that was slow to upload blocked every later dispute |
| [slow-upload-makes-gaps](slow-upload-makes-gaps.md) | One slow upload turned the backlog behind it into gaps |
| [slow-upload-repeats-pictures](slow-upload-repeats-pictures.md) | An upload of one picture a second was cut in the wrong place |
| [sound-sources-convict-nobody](sound-sources-convict-nobody.md) | Some sound sources convicted nobody |
| [sound-stays-out-of-sync](sound-stays-out-of-sync.md) | Sound stayed 0.5 to 3 s out of sync |
| [sound-takes-back-its-hole](sound-takes-back-its-hole.md) | Sound that took back its own hole was lost past the next keyframe |
| [srt-channel-named-m](srt-channel-named-m.md) | A channel named `m` could not take encrypted SRT |
| [srt-drain-drops-acknowledged](srt-drain-drops-acknowledged.md) | A draining gateway threw away SRT video that it had acknowledged |
| [srt-finish-taken-for-timeout](srt-finish-taken-for-timeout.md) | An SRT caller that was held up as it finished left its playlist open |
| [srt-lost-handshake-reply](srt-lost-handshake-reply.md) | One lost packet failed an SRT handshake |
| [srt-packet-kills-gateway](srt-packet-kills-gateway.md) | Three SRT packets killed a gateway |
| [srt-timeout-taken-for-finish](srt-timeout-taken-for-finish.md) | An SRT caller that timed out closed its playlist |
| [stale-rtmp](stale-rtmp.md) | A woken gateway started a broadcast from a closed RTMP connection |
| [stale-srt](stale-srt.md) | A woken gateway started a broadcast from a dead SRT connection |
| [stale-uploads](stale-uploads.md) | A woken gateway listed old uploads after new ones |
| [stale-uploads-reopen](stale-uploads-reopen.md) | A woken gateway listed uploads a second time |
| [stall-before-each-slide](stall-before-each-slide.md) | Slides with sound got a discontinuity each, by RTMP |
| [stalled-log-stops-network](stalled-log-stops-network.md) | A leader whose log was not read stopped the network |
| [start-in-outage-lists-late](start-in-outage-lists-late.md) | A stream whose start waited for the ledger was listed up to 12 s late |
| [starved-link-looks-silent](starved-link-looks-silent.md) | A starved link is taken for a silent sender |
| [statement-after-redo](statement-after-redo.md) | After a redo, an operator's statement calls its prizes luck |
| [statement-under-the-wrong-day](statement-under-the-wrong-day.md) | A leader's wrong clock filed operators' pay under the wrong day |
| [status-says-earned-0](status-says-earned-0.md) | Without the ledger, `worker status` said that it had earned 0 |
| [stop-leaves-tickets](stop-leaves-tickets.md) | A gateway that stopped cleanly left a vanished worker's tickets standing |
| [stream-key-in-health](stream-key-in-health.md) | A mistyped upload URL showed the stream key in health and logs |
| [task-arrives-after-ban](task-arrives-after-ban.md) | A task could reach a worker over 10 s after its ban |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Five tests failed by chance |
| [thrifty-channel-keeps-others-on-trial](thrifty-channel-keeps-others-on-trial.md) | One thrifty channel kept all others new for a minute |
| [tls-crowd](tls-crowd.md) | A crowd over HTTPS shut every newcomer out |
| [two-withholders-strand-a-job](two-withholders-strand-a-job.md) | A job that two workers withheld went to no third |
| [uncheckable-work-is-bought](uncheckable-work-is-bought.md) | Work that nobody could check was bought, and became gaps |
| [undone-restore-voids-later-changes](undone-restore-voids-later-changes.md) | After a restore was undone, a redo passed over all that followed |
| [unfiled-evidence-outside-memory](unfiled-evidence-outside-memory.md) | Evidence that was not yet filed lay outside `memory_mb` |
| [unfinished-check-frees-cheat](unfinished-check-frees-cheat.md) | An unfinished check was forgotten after 30 s without a referee |
| [unheard-doubt-bars-bytes](unheard-doubt-bars-bytes.md) | A doubt that lost its evidence barred honest bytes |
| [unknown-fields-bloat](unknown-fields-bloat.md) | An owner grew every node with fields that no build knows |
| [unread-lists-fill-ledger](unread-lists-fill-ledger.md) | An owner that read no answers filled the leader's memory |
| [unused-channel-hangs-ledger](unused-channel-hangs-ledger.md) | A channel that never broadcast hung every ledger node |
| [upgrade-drops-caps](upgrade-drops-caps.md) | An upgrade did not carry a channel's caps over to its account |
| [upgrade-splits-revisions](upgrade-splits-revisions.md) | After an upgrade, replicas counted a playlist's revisions differently |
| [upload-bought-twice-after-a-pause](upload-bought-twice-after-a-pause.md) | An upload was bought twice when its gateway paused |
| [upload-drain-false-200](upload-drain-false-200.md) | A drain cut an upload short, and its retry got 200 |
| [upload-endlist-ignored](upload-endlist-ignored.md) | An uploaded `EXT-X-ENDLIST` got 200 and ended nothing |
| [upload-ends-in-stray](upload-ends-in-stray.md) | A stray timestamp at an upload's end lost seconds of the stream |
| [upload-fates](upload-fates.md) | What became of an upload |
| [upload-fenced-takes-back](upload-fenced-takes-back.md) | A replaced uploader took the channel back |
| [upload-fills-time-too-soon](upload-fills-time-too-soon.md) | An upload's end filled time that its next file needed |
| [upload-remainder-lost](upload-remainder-lost.md) | Frames of an upload that got 200 were never listed |
| [upload-replaced-comes-back](upload-replaced-comes-back.md) | A replaced uploader took the channel back |
| [upload-restart-after-a-move](upload-restart-after-a-move.md) | An uploader that restarted after a move lost its first files |
| [upload-restart-loses-files](upload-restart-loses-files.md) | A restarted uploader's files got 200 or 410, and were not listed |
| [upload-restart-taken-for-retry](upload-restart-taken-for-retry.md) | A restarted uploader's files got 200 and were not shown |
| [upload-retry-false-200](upload-retry-false-200.md) | The retry of a half-listed upload got 200 |
| [upload-retry-forgotten](upload-retry-forgotten.md) | A retry after 35 s was listed and billed twice |
| [upload-retry-outcome](upload-retry-outcome.md) | A retry said `listed` of an upload that was `partial` |
| [upload-retry-stale-refusal](upload-retry-stale-refusal.md) | A refused upload was refused again after its cause had gone |
| [upload-sound-ahead](upload-sound-ahead.md) | Uploads whose sound was sent ahead lost pictures |
| [upload-stale-takes-channel](upload-stale-takes-channel.md) | A dead encoder's uploads took the channel from the live one |
| [upload-stalled-blocks-rest](upload-stalled-blocks-rest.md) | One stalled upload turned the next twelve into gaps |
| [upload-streamed-retry-refused](upload-streamed-retry-refused.md) | The retry of a listed upload was refused where it had failed |
| [uploads-at-several-gateways](uploads-at-several-gateways.md) | Uploads that took turns at gateways were lost in a short pause of the ledger |
| [usage-under-the-wrong-hour](usage-under-the-wrong-hour.md) | A leader with a wrong clock filed usage under the wrong hour |
| [verdict-dropped-in-restore](verdict-dropped-in-restore.md) | A restore dropped a verdict on a worker that had joined since the backup |
| [verdict-dropped-on-a-new-engine](verdict-dropped-on-a-new-engine.md) | A restore dropped a verdict on an engine that was approved since the backup |
| [verify-https-pause](verify-https-pause.md) | Over HTTPS, `verify` failed a sound channel when its gateway paused |
| [verify-passes-unsigned-media](verify-passes-unsigned-media.md) | `tombola verify` passed a channel that played forged media |
| [void-ticket-wins-after-restore](void-ticket-wins-after-restore.md) | A ticket that had been voided could win after a restore |
| [votes-split-again](votes-split-again.md) | Votes split again and again |
| [waiting-viewers-pin-memory](waiting-viewers-pin-memory.md) | Viewers who waited for CPU took a gateway to twice its memory |
| [way-back-forgets](way-back-forgets.md) | After a way back, a redo made nothing and found no problem |
| [webhook-failing-sticks](webhook-failing-sticks.md) | One refused event left an alert firing |
| [webhook-https-dead-connection](webhook-https-dead-connection.md) | One silent connection to the auth webhook refused every broadcast |
| [webhook-one-event-blocks-all](webhook-one-event-blocks-all.md) | One refused event held up a quarter of all channels' events |
| [webhook-turned-on](webhook-turned-on.md) | A webhook that was turned on missed the channels on air |
| [whose-upload](whose-upload.md) | Whose an upload is |
| [win-paid-twice](win-paid-twice.md) | A win was paid out twice |
| [workers-decline-after-outage](workers-decline-after-outage.md) | After a ledger outage, workers declined good tickets |
| [wrapped-numbers-lose-files](wrapped-numbers-lose-files.md) | An uploader whose numbers wrap loses files |
| [wrapped-numbers-restart](wrapped-numbers-restart.md) | An uploader whose numbers wrap is replaced by itself |
| [wrong-clock-at-restore](wrong-clock-at-restore.md) | One wrong clock at a restore made a later restore drop changes |
