# The journal

An entry under `decisions/` records one design decision: the problem, each option with its numbers, and what went wrong.
An entry under `bugs/` says how a bug showed, its cause, its fix and its test.
Entries describe the code and the figures of their day. [The manual](../docs/README.md) describes today's.

## Ten to read first

| Entry | Why |
|---|---|
| [Streaming](decisions/gateways/streaming.md) | Jobs start at a segment's first frame, so the wait is no longer a whole transcode |
| [Tickets](decisions/payments/tickets.md) | Books with exactly one winner bound what can be paid out |
| [Checking](decisions/checks/checking.md) | Sampling against cheats who collude, or deliver nothing |
| [Engines](decisions/transcoding/engines.md) | Running ffmpeg so that every machine gives the same bytes |
| [Playlists](decisions/ledger/playlists.md) | One order, and the 6 s rule, without wall clocks |
| [Leases](decisions/ledger/leases.md) | Only one commit comes after a segment's last byte |
| [The second copy](decisions/gateways/second-copy.md) | A listed segment outlives any one gateway |
| [Falling behind](decisions/overload/falling-behind.md) | Why a short lack of CPU became a lasting collapse |
| [Recovering a ledger node](decisions/ledger/ledger-recovery.md) | A node cannot trust its own disk |
| [The audit](decisions/lab/audit.md) | Checking the promises against what clients sent and got back |

To add an entry, put it in the folder of its area and run `make journal`. When it replaces an older one, begin that one with "Replaced by" or "Replaced in part by", and a link.

<!-- `make journal` writes the rest of this page. -->

## Decisions

### Checks

- [Checking](decisions/checks/checking.md)
- [Playing a damaged source without convicting anyone](decisions/checks/concealment.md) *(replaced in part)*
- [Outputs that nobody would have judged](decisions/checks/doubts.md)
- [Evidence at the ledger's pace, and disputes without polling](decisions/checks/evidence-intake.md) *(replaced in part)*
- [Listing what has failed a check](decisions/checks/failed-checks.md)
- [Holding a convict's bond](decisions/checks/held-bonds.md)
- [Holding parts, so that the playlist does not show the sample](decisions/checks/holding-parts.md)
- [A low-latency channel checks every job by default](decisions/checks/low-latency-checks-every-job.md)
- [What a cheat gets while no referee is there](decisions/checks/no-referee.md)
- [Could low latency do without reruns after showing?](decisions/checks/no-reruns.md)
- [One conviction for each cheat](decisions/checks/one-conviction.md)
- [One hearing for a spoilt segment](decisions/checks/one-hearing.md)
- [Extra work goes only to referees that keep up](decisions/checks/referees-that-keep-up.md)
- [Should a gateway commit each second copy before it starts it?](decisions/checks/second-copies.md)
- [Signed parts of a segment](decisions/checks/signed-parts.md)
- [A simulation of cheats against the scheduler](decisions/checks/simulated-cheats.md)
- [What the structural check leaves to a worker](decisions/checks/structural-check.md)
- [Proving that honest runs cannot differ](decisions/checks/undefined-pixels.md)
- [A verdict acts at once](decisions/checks/verdicts.md) *(replaced in part)*
- [Where checks fall short of the brief, and why that stays](decisions/checks/what-checks-cannot-promise.md)

### Gateways

- [A segment's request, states and result](decisions/gateways/a-segments-life.md)
- [What a late gateway asks of all the others](decisions/gateways/all-to-all.md)
- [A gateway that is much slower than most is avoided](decisions/gateways/avoiding-slow-gateways.md) *(replaced in part)*
- [After a lost gateway or a blackout: order the backlog](decisions/gateways/backlogs.md)
- [Buying each rendition once](decisions/gateways/buying-once.md)
- [Channels that do not fit a gateway's copy, when the money group is out](decisions/gateways/channels-that-do-not-fit.md)
- [Each garbage collection gets more cores](decisions/gateways/cores-for-the-collector.md)
- [Sending the second copy while its segment is made](decisions/gateways/early-copy.md)
- [A gateway's cost: fewer messages lost, and memory won](decisions/gateways/fewer-messages.md)
- [What a gateway costs by existing](decisions/gateways/fixed-cost.md)
- [Gateway CPU at full bitrate](decisions/gateways/full-bitrate.md) *(replaced in part)*
- [A gateway whose own link is full](decisions/gateways/full-link.md) *(replaced in part)*
- [Gateway CPU and memory](decisions/gateways/gateway-cpu.md) *(replaced in part)*
- [A gateway's memory: pace the collector by pointers](decisions/gateways/gateway-memory.md)
- [What is left between a gateway and a bare relay](decisions/gateways/gateway-wakings.md)
- [Hedging the second copy](decisions/gateways/hedged-copies.md)
- [A gateway's memory goes into huge pages](decisions/gateways/huge-pages.md)
- [A gateway leaves its copies with twelve neighbours](decisions/gateways/neighbours.md)
- [One measure of slowness, and one budget for extra work](decisions/gateways/one-budget.md)
- [One view of health, and one table](decisions/gateways/one-view-of-health.md)
- [A gateway passes over, and suspects, only a few of its peers](decisions/gateways/passing-over-few.md) *(replaced in part)*
- [When a publisher leaves a gateway](decisions/gateways/publisher-failover.md) *(replaced in part)*
- [A burst of reruns runs in order](decisions/gateways/reruns-in-order.md)
- [A restream's holder hangs up when it is cut off, and waits when the ledger is](decisions/gateways/restream-leases-that-run-out.md)
- [A restream knows a picture by its bytes, and squeezes a lead-in that it cannot leave out](decisions/gateways/restreamed-frames.md)
- [A gateway sends each restream from the playlist, under a lease](decisions/gateways/restreams.md)
- [Keeping the second copy of a segment's bytes](decisions/gateways/second-copy.md) *(replaced in part)*
- [Sending encoders away, and declaring gaps early](decisions/gateways/sending-encoders-away.md) *(replaced in part)*
- [An outage that every gateway has](decisions/gateways/shared-outage.md) *(replaced in part)*
- [Telling a slow gateway from one that is gone](decisions/gateways/slow-or-gone.md)
- [A gateway that slows down moves its channels](decisions/gateways/slowed-gateway.md) *(replaced)*
- [Raw socket calls are gone](decisions/gateways/socket-calls.md)
- [Restreams have an SRT sender of their own](decisions/gateways/srt-sender.md)
- [A smaller store, which also counts viewers' downloads](decisions/gateways/store-by-channel.md)
- [Pushing a segment while it arrives](decisions/gateways/streaming-push.md)
- [Streaming: the policies that were compared](decisions/gateways/streaming-tradeoffs.md)
- [Transcoding while the segment arrives](decisions/gateways/streaming.md)
- [Takeovers that do not double the work](decisions/gateways/takeovers.md) *(replaced in part)*
- [Where a tenant's data or a peer's bytes set a size](decisions/gateways/what-sets-a-size.md)
- [A gateway's CPU: one regression, and seven trials that lost](decisions/gateways/what-stands-in-the-way.md)
- [Second copies go to another zone](decisions/gateways/zones.md)

### Ingest

- [The broadcast in parts, and one sender that retries](decisions/ingest/broadcast-in-parts.md)
- [Sound that is not AAC is converted once, where the encoder is held](decisions/ingest/converting-sound.md)
- [When a broadcast begins](decisions/ingest/first-frame.md) *(replaced in part)*
- [Imported stream keys](decisions/ingest/imported-keys.md)
- [A process that holds the encoders](decisions/ingest/ingest-process.md)
- [Tracks are ordered by their timestamps before they are cut](decisions/ingest/interleaving.md)
- [One forwarder carries all uploads](decisions/ingest/one-forwarder.md)
- [One way on air, and one way off](decisions/ingest/one-way-on-and-off-air.md)
- [Video that pauses while the audio goes on](decisions/ingest/pauses.md) *(replaced in part)*
- [A picture may not change inside a segment](decisions/ingest/picture-changes.md)
- [An ingest process passes its TCP sockets on, and pins its SRT callers](decisions/ingest/port-hand-over.md)
- [Streams that ffmpeg plays and Tombola did not](decisions/ingest/quirks.md)
- [A reconnect window is the playlist group's, and each listing brings the setting](decisions/ingest/reconnect-window.md)
- [Timestamp repair moves time, and drops no frame](decisions/ingest/repair-moves-time.md)
- [A backlog leaves together if the gateway has room for it](decisions/ingest/room-for-a-backlog.md) *(replaced in part)*
- [Reading RTMP near its floor](decisions/ingest/rtmp-reads.md)
- [Where to cut](decisions/ingest/segmenter.md)
- [A request at a WHIP session's URL reaches its process through a gateway](decisions/ingest/session-urls-through-gateways.md)
- [A gateway writes each slate itself, when the playlist's leader orders one](decisions/ingest/slates.md)
- [What an SRT handshake proves](decisions/ingest/srt-handshakes.md)
- [A standby's own process decides, from reports that the ledger does not log](decisions/ingest/standby-encoder.md)
- [Sending a segment before its end is known](decisions/ingest/streaming-segmenter.md) *(replaced in part)*
- [Stalls, backlogs and rival encoders](decisions/ingest/takeovers-and-backlogs.md)
- [A gateway tells the group of a position, whether or not it can work on it](decisions/ingest/telling-apart-from-working.md)
- [What an upload's answer means, and telling a retry from a restart](decisions/ingest/upload-order.md) *(replaced in part)*
- [Uploads have one owner and one cursor](decisions/ingest/upload-owner.md)
- [Uploads are placed by timestamps, and laps are no longer guessed](decisions/ingest/uploads-without-laps.md)
- [What a failover must lose](decisions/ingest/what-a-failover-must-lose.md)
- [What an encoder can still lose](decisions/ingest/what-an-encoder-can-still-lose.md)
- [What the manual and the audit still excuse about the 6 s, and why](decisions/ingest/what-the-deadline-still-excuses.md)
- [A standby begins a second before the channel's video ends](decisions/ingest/where-a-standby-begins.md)
- [WHIP's tracks are placed by arrival, until two reports agree](decisions/ingest/whip-sync.md)
- [WHIP: pion for the transport, and our own receiver](decisions/ingest/whip.md)

### Lab

- [The audit's allowances](decisions/lab/audit-allowances.md)
- [The audit](decisions/lab/audit.md)
- [The audit checks kept sources](decisions/lab/kept-sources-in-the-audit.md)
- [Giving the lab's workers cores](decisions/lab/lab-cores.md)
- [A cheaper lab](decisions/lab/lab-cpu.md)
- [Links, CPU budgets and sweeps in the lab](decisions/lab/lab-links.md)
- [The lab's players, and its broadcasters' mishaps](decisions/lab/lab-players.md)
- [Real video in the lab](decisions/lab/lab-real-video.md)
- [Shocks, lossy lines and RTMP load in the lab](decisions/lab/lab-shocks.md)
- [Starving a machine on purpose, and calling a run off](decisions/lab/lab-squeeze.md)
- [Measuring from outside](decisions/lab/lab.md)
- [The lab measures a gateway's stalls](decisions/lab/measured-stalls.md)
- [Regions, and one Raft group without a quorum](decisions/lab/regions-and-muted-groups.md)
- [Unsound runs, and a count for every excuse](decisions/lab/unsound-runs-and-counted-excuses.md)

### Ledger

- [One active version for the whole network](decisions/ledger/active-version.md)
- [A restored ledger always starts paused](decisions/ledger/always-paused.md)
- [The history of broadcasts](decisions/ledger/broadcast-history.md)
- [Carrying left-out decisions over](decisions/ledger/carrying-decisions-over.md)
- [A cell that outlasts the money group](decisions/ledger/cells.md)
- [Parts in the one history](decisions/ledger/committed-parts.md)
- [The ledger's cut-off](decisions/ledger/cut-off.md)
- [What a node still has to do after it has said "done"](decisions/ledger/duties-after-done.md)
- [A new field names its version, and the ledger enforces that](decisions/ledger/fields-name-their-version.md)
- [The fixtures of version 8, and what went with version 7](decisions/ledger/fixtures-of-version-8.md)
- [A ledger node that froze stays out of the lead](decisions/ledger/frozen-leaders.md)
- [A new node copies the ledger as a learner that no entry records](decisions/ledger/learners.md)
- [Leases: one commit after a segment's last byte](decisions/ledger/leases.md)
- [What a commit costs](decisions/ledger/ledger-batching.md) *(replaced in part)*
- [The ledger's two large packages, split by subject](decisions/ledger/ledger-by-subject.md)
- [A ledger node under ten times the load](decisions/ledger/ledger-memory.md)
- [A ledger node with a hundred gateways](decisions/ledger/ledger-packets.md) *(replaced in part)*
- [Recovering a ledger node whose disk may be old](decisions/ledger/ledger-recovery.md)
- [Three bugs of restores and old disks that were said to have no fix](decisions/ledger/limits-of-restores.md)
- [A lost cell is emptied, and a living one outlives a restore](decisions/ledger/lost-cells.md)
- [A ledger for a hundred gateways](decisions/ledger/many-gateways.md)
- [Reads wait for marks, and not for timers](decisions/ledger/marks.md)
- [Money format 4: ids, names, limits and secrets](decisions/ledger/money-format-4.md)
- [A change is confirmed once most archives have it](decisions/ledger/most-archives.md)
- [One hand-over for moves, emptyings and restores](decisions/ledger/one-hand-over.md)
- [One leader for all groups, and one rule for batches](decisions/ledger/one-leader.md)
- [Only the catalog counts a channel's ends, and the playlist group ends a broadcast once for each order](decisions/ledger/one-writer-of-ends.md)
- [Viewers read playlists through four homes of each group](decisions/ledger/playlist-homes.md)
- [Playlist commands and snapshots as protobuf](decisions/ledger/playlist-protobuf.md)
- [Playlists: current reads, and how much to batch](decisions/ledger/playlist-reads.md) *(replaced in part)*
- [Playlists: order and the 6 s rule without wall clocks](decisions/ledger/playlists.md)
- [Calls that can wait back off, and a slow ledger is trimmed early](decisions/ledger/polls-back-off.md)
- [Positions after a restore](decisions/ledger/positions-after-a-restore.md)
- [What the playlist group must know, so that no gateway has to stay alive](decisions/ledger/positions.md)
- [A slow or paused leader is sent nothing twice](decisions/ledger/recovery-costs-no-more.md)
- [A full ledger's recovery from an outage](decisions/ledger/recovery-from-overload.md)
- [The cells' simulation replays a seed exactly, on a runtime whose chances are fixed](decisions/ledger/replaying-the-cells-simulation.md)
- [Restore by replaying the log](decisions/ledger/restore-by-replay.md)
- [A restore must not pay twice](decisions/ledger/restores.md) *(replaced)*
- [A budget for retries](decisions/ledger/retry-budget.md)
- [Revoking keys, and keeping strangers out](decisions/ledger/revocation.md)
- [Several cells](decisions/ledger/several-cells.md)
- [A second without a majority](decisions/ledger/short-outages.md)
- [Cells are simulated with their real parts, on a simulated clock](decisions/ledger/simulating-cells.md)
- [A slow money group is waited for](decisions/ledger/slow-is-not-dead.md)
- [A leader with a slow disk, and a leader left alone](decisions/ledger/slow-leaders.md)
- [A leader that is short of CPU spreads its groups](decisions/ledger/spread-by-cpu.md)
- [Upgrades on air, and naming a mismatch](decisions/ledger/upgrades-on-air.md)
- [Usage is sampled every 5 s, and the branches of a history add up](decisions/ledger/usage-across-restores.md)
- [What still needs the money group, and why](decisions/ledger/what-still-needs-the-money-group.md)
- [Where the ledger and its restores fall short of the brief, and why that stays](decisions/ledger/what-the-ledger-cannot-promise.md)

### Measurements

- [The baseline for streaming: whole segments](decisions/measurements/baseline-whole-segments.md)
- [The baseline](decisions/measurements/baseline.md) *(replaced)*
- [Do cheats do better than on `f416694f`?](decisions/measurements/cheats-before-and-after.md)
- [Wrong clocks and unsynced writes, from outside](decisions/measurements/clocks-and-unsynced-writes.md)
- [What the fixes since `21d8135` cost](decisions/measurements/cost-of-the-fixes.md)
- [What the fund, the archive and the new formats cost](decisions/measurements/cost-of-the-new-mechanisms.md)
- [What the fixes since `f416694f` cost](decisions/measurements/cost-of-version-7.md)
- [What the reshaping and the fixes of version 8 cost](decisions/measurements/cost-of-version-8.md)
- [Failures at peak](decisions/measurements/failover-at-peak.md) *(replaced in part)*
- [The runs behind the manual's figures for version 8](decisions/measurements/figures-of-version-8.md)
- [Version 9 at full size](decisions/measurements/full-size-of-version-9.md)
- [What each way in costs, in delay and CPU](decisions/measurements/ingest-delay-and-cost.md)
- [All of Kestrel at real sizes](decisions/measurements/kestrel-peak.md)
- [Scenarios that had never been run](decisions/measurements/lab-first-runs.md)
- [The outside check of this release](decisions/measurements/last-outside-check.md)
- [Every late gap in six runs under faults, traced](decisions/measurements/late-gaps-traced.md)
- [One story with each hand-over, on real processes](decisions/measurements/one-story-with-each-hand-over.md)
- [The outside check of version 8](decisions/measurements/outside-check-of-version-8.md)
- [An outside check of version 9](decisions/measurements/outside-check-of-version-9.md)
- [Outside tests on the way to version 9](decisions/measurements/outside-tests-of-version-9.md)
- [Streaming on real machines](decisions/measurements/real-machines.md)
- [Ten times the load](decisions/measurements/scale.md)
- [The shocks, beside the last release](decisions/measurements/shocks-measured.md)
- [The figures of the first streaming release](decisions/measurements/streaming-figures.md) *(replaced)*
- [Three versions in turn, and the runs behind the manual's figures](decisions/measurements/three-versions.md)
- [Real video and half of Kestrel, beside the last release and the first version](decisions/measurements/video-and-half-kestrel-of-version-9.md)
- [What staff's commands cost playlists, with 100,000 channels](decisions/measurements/what-staff-cost-playlists.md)
- [Where the time goes at full size](decisions/measurements/where-the-time-goes.md)
- [The figures of the whole-segment design](decisions/measurements/whole-segment-figures.md) *(replaced)*

### Overload

- [Admitting at the pace of the evidence](decisions/overload/admission-pace.md) *(replaced in part)*
- [Admission says yes or no](decisions/overload/admission-yes-or-no.md) *(replaced in part)*
- [One admission controller](decisions/overload/admission.md) *(replaced in part)*
- [Refused channels come back in one step](decisions/overload/back-after-a-shortage.md) *(replaced)*
- [Why an overloaded gateway bought renditions again](decisions/overload/buying-in-overload.md)
- [Where a full fleet's cores go, and a fuller plan that lost](decisions/overload/evicting-on-proof.md)
- [A gateway that falls behind](decisions/overload/falling-behind.md) *(replaced in part)*
- [Making `memory_mb` a bound](decisions/overload/memory-budget.md)
- [A starved gateway lets the newest viewers in first](decisions/overload/newest-first.md)
- [One order, and a cut while a queue grows](decisions/overload/one-cut-off.md)
- [One order of channels](decisions/overload/one-order-of-channels.md)
- [Viewers get the CPU that broadcasts leave](decisions/overload/readers.md)
- [Should a gateway that loses its CPU refuse at once?](decisions/overload/starved-gateway.md)
- [A full fleet that keeps its channels whole](decisions/overload/steady-full-fleet.md)
- [What a shortage, or a second fault, still costs](decisions/overload/what-a-shortage-costs.md)

### Payments

- [Acknowledged cancels](decisions/payments/acknowledged-cancels.md)
- [The ledger keeps what a dry account owes its workers](decisions/payments/arrears.md)
- [Paying for a source that does not decode](decisions/payments/damaged-sources.md)
- [The money group keeps a payout until the webhook has its event](decisions/payments/events-of-payouts.md)
- [Charge for what was listed, and let a fund repay the rest](decisions/payments/fund.md)
- [One book for each earned debt, so that any run can pay it](decisions/payments/kept-debts.md)
- [A draw that comes before its voids](decisions/payments/late-voids.md)
- [A win that needs neither its worker nor its gateway](decisions/payments/lodged-tickets.md)
- [What an operator can check](decisions/payments/operators-records.md)
- [A dry account pledges its void ticket for an advance](decisions/payments/pledges.md) *(replaced in part)*
- [Prices by CPU, and sources that are refused](decisions/payments/prices.md)
- [The audit excuses no new second purchase](decisions/payments/second-purchases.md) *(replaced in part)*
- [Standby money: the cell sells books from a part of each deposit](decisions/payments/standby-money.md)
- [How a worker keeps its tickets](decisions/payments/ticket-log.md)
- [Books of tickets, with exactly one winner](decisions/payments/tickets.md)
- [Results that wait unread](decisions/payments/unread-results.md) *(replaced)*
- [Counting usage where positions are decided](decisions/payments/usage.md)
- [What payments cannot promise](decisions/payments/what-payments-cannot-promise.md)

### Recording

- [Staff give a lost channel's recordings to its namesake](decisions/recording/adopting-lost-recordings.md)
- [Recorders assume nothing about a store's listings](decisions/recording/any-listing.md)
- [The store's answers are checked against an ID that the ledger keeps](decisions/recording/checked-store.md)
- [A clip is a recording of copied segments](decisions/recording/clips.md)
- [One rule for each question about a recording's contents](decisions/recording/contents.md)
- [Two recorders spool a segment only once it is overdue](decisions/recording/custody.md)
- [Sources and orders are dated by the ledger](decisions/recording/dated-orders.md)
- [A recorder deletes only on proof](decisions/recording/deleting-on-proof.md)
- [Recorders follow a ledger follower](decisions/recording/feed-from-a-follower.md)
- [A recording's playlists treat gaps otherwise than live ones](decisions/recording/gaps-in-stock-players.md)
- [A recording's viewers wait out an outage](decisions/recording/hold-through-outages.md)
- [A deletion reports only what happened](decisions/recording/honest-erasure.md)
- [An object that cannot be read troubles only its recording](decisions/recording/inaccessible-objects.md)
- [The sources of gaps are kept](decisions/recording/kept-sources.md)
- [Segments wait five minutes for recorders that are late](decisions/recording/late-recorders.md)
- [A recorder's lease comes from most nodes, and its stand-in hands it back](decisions/recording/lease-from-most-nodes.md)
- [A recording goes on from its newest sound pack](decisions/recording/lost-packs.md)
- [Intake has one exit](decisions/recording/one-exit.md)
- [One recorder at a time says where a live recording ends](decisions/recording/one-recorder-shows-the-end.md) *(replaced in part)*
- [Recorders make a recording's files, and gateways pass them on](decisions/recording/reading.md)
- [The playlist group keeps the positions at which recording changed](decisions/recording/recording-log.md)
- [Recorders copy what they lack from each other](decisions/recording/repair-from-peers.md)
- [A simulation of lost video](decisions/recording/simulating-lost-video.md)
- [A recording is a run of packs that are written once](decisions/recording/store-format.md)
- [The ledger keeps what was deleted or withdrawn](decisions/recording/takedowns-in-the-ledger.md)
- [A recorder makes each thumbnail with a fresh ffmpeg](decisions/recording/thumbnails.md)
- [What a recording can still lose, and why](decisions/recording/what-can-still-be-lost.md) *(replaced in part)*
- [A manifest withdraws a rendition, and no page changes](decisions/recording/withdrawals.md)

### Scheduling

- [Whose failure it is](decisions/scheduling/blame.md)
- [Checking and paying have types of their own](decisions/scheduling/checker-and-payroll.md)
- [A worker that falls behind counts for what it delivers](decisions/scheduling/delivered-capacity.md)
- [A gateway that draws few workers](decisions/scheduling/few-workers.md)
- [Fewer layers around the scheduler](decisions/scheduling/fewer-layers.md)
- [Noticing a freeze sooner](decisions/scheduling/freezes.md)
- [Workers whose uplinks are full](decisions/scheduling/full-links.md) *(replaced in part)*
- [A heavy ladder on a full worker](decisions/scheduling/heavy-ladders.md)
- [When to hedge](decisions/scheduling/hedging.md) *(replaced in part)*
- [Where a full fleet's idle cores go](decisions/scheduling/idle-cores.md)
- [Several connections for a lossy line](decisions/scheduling/lanes.md)
- [Checks of resent segments keep off workers that are catching up](decisions/scheduling/late-checks.md)
- [Placing work by what a line delivers](decisions/scheduling/lines.md) *(replaced in part)*
- [One goroutine owns the scheduler](decisions/scheduling/mailbox.md)
- [First attempts stay near](decisions/scheduling/nearness.md)
- [When the largest operator freezes](decisions/scheduling/operator-freezes.md)
- [A rescue is limited by room](decisions/scheduling/rescue.md)
- [Routing by the wait that a worker would add](decisions/scheduling/routing-by-wait.md)
- [Routing and the tail](decisions/scheduling/routing.md) *(replaced in part)*
- [What the slowest segments wait for](decisions/scheduling/slowest-segments.md) *(replaced in part)*
- [What has gone stale does not leave a link](decisions/scheduling/stale-sends.md)
- [The scheduler's part of the tail](decisions/scheduling/tail.md) *(replaced in part)*
- [Trimming ladders in the scheduler](decisions/scheduling/trimming.md) *(replaced in part)*
- [Letting urgent segments go first](decisions/scheduling/urgent-first.md)
- [One expensive ladder still sets a worker's capacity](decisions/scheduling/widest-mix.md)
- [A worker's capacity is measured CPU](decisions/scheduling/worker-capacity.md)

### Staff

- [Blame follows from each recorded cause, and not from the order of tests](decisions/staff/blame-by-recorded-cause.md)
- [Who says that a broadcast has ended](decisions/staff/broadcast-ends.md)
- [A console that costs the ledger little](decisions/staff/console.md)
- [Following the deployment guide under systemd](decisions/staff/deployment.md)
- [A demo that two cores can carry](decisions/staff/dev-demo.md)
- [Nodes enrol with tokens, and leave without losing their names](decisions/staff/enrolment-and-leaving.md)
- [An HTTP API beside the ledger](decisions/staff/http-api.md)
- [An image with no base, a chart with no ledger, and one command for each machine](decisions/staff/image-and-chart.md)
- [Lost and leaked keys](decisions/staff/lost-and-leaked-keys.md)
- [Moderators sign in to the console with API tokens, and review with a claim that only the ledger can make](decisions/staff/moderation.md)
- [A payout is kept in the money group, and every gateway reports it](decisions/staff/payouts.md)
- [The record of slow segments](decisions/staff/slow-segments.md)
- [Whom the console blames](decisions/staff/status-blame.md) *(replaced in part)*
- [A stolen owner's key](decisions/staff/stolen-owner-keys.md)
- [What a customer's token may do](decisions/staff/tenants.md)
- [Delivering events](decisions/staff/webhook-delivery.md)
- [Who judges a revoked key](decisions/staff/who-judges-a-revoked-key.md)

### Tests and docs

- [The tests that changed for version 8, read again](decisions/tests-and-docs/changed-tests-of-version-8.md)
- [The tests that changed for version 9, read again](decisions/tests-and-docs/changed-tests-of-version-9.md)
- [Second readings](decisions/tests-and-docs/code-review.md)
- [Fault tests on real processes](decisions/tests-and-docs/fault-tests.md)
- [A manual sorted by task, and a journal sorted by area](decisions/tests-and-docs/manual-by-task.md)
- [What the manual leaves out](decisions/tests-and-docs/manual.md)
- [Each timed test gets cores of its own](decisions/tests-and-docs/own-cores.md)
- [What a panic does](decisions/tests-and-docs/panics.md)
- [Names that a reader would search for](decisions/tests-and-docs/searchable-names.md)
- [A second reading, and a check from outside](decisions/tests-and-docs/second-reading.md)
- [Unit tests that no slow machine can fail, and a shorter suite](decisions/tests-and-docs/simulated-clocks.md)
- [The code against its standards and libraries](decisions/tests-and-docs/spec-review.md)
- [A suite that passes every time](decisions/tests-and-docs/test-suite.md) *(replaced in part)*
- [Two tiers of tests](decisions/tests-and-docs/two-tiers.md)
- [Whole networks in one process, on a simulated clock](decisions/tests-and-docs/whole-networks-in-one-process.md)
- [The field's own words](decisions/tests-and-docs/words.md)

### Transcoding

- [A cheaper recipe](decisions/transcoding/cheaper-recipe.md)
- [An engine is a build](decisions/transcoding/engine-builds.md)
- [How ffmpeg is run](decisions/transcoding/engines.md) *(replaced in part)*
- [Fewer bytes](decisions/transcoding/fewer-bytes.md)
- [Dropping frames under a cap](decisions/transcoding/frame-rate-caps.md)
- [Where a ladder's CPU goes](decisions/transcoding/ladder-cpu.md) *(replaced in part)*
- [One higher qpmin for all renditions harms the picture](decisions/transcoding/raising-qpmin.md)
- [Rate control for an encoder that starts cold](decisions/transcoding/rate-control.md) *(replaced in part)*
- [Which renditions a channel gets](decisions/transcoding/renditions.md)
- [Rungs on demand](decisions/transcoding/rungs-on-demand.md)
- [A sandbox for ffmpeg](decisions/transcoding/sandbox.md)
- [Starting and ending ffmpeg](decisions/transcoding/starting-ffmpeg.md)
- [An engine that transcodes while the segment arrives](decisions/transcoding/streaming-engine.md)

### Viewers

- [The shipped cache](decisions/viewers/cache-configuration.md)
- [A change that takes something away waits for the gateways](decisions/viewers/changes-wait-for-gateways.md) *(replaced in part)*
- [Counting viewers](decisions/viewers/counting-viewers.md)
- [One element for the watch page, the frame and a platform's own pages](decisions/viewers/embedding.md)
- [A gateway's certificate expires, and no verifier breaks](decisions/viewers/expiring-certificates.md)
- [Measuring the delay from a camera to a screen](decisions/viewers/glass-to-glass.md)
- [Low-latency playlists](decisions/viewers/low-latency-playlists.md)
- [The gateway adds metadata after the workers, and seals it](decisions/viewers/metadata-and-ad-breaks.md)
- [One timeline in the playlist group decides every ad break](decisions/viewers/one-timeline-of-breaks.md)
- [Allowed origins go by `Vary`, and a revoked token is in its channel's record](decisions/viewers/origins-and-revoked-tokens.md)
- [One part target for a broadcast](decisions/viewers/part-target.md)
- [One loop fetches the player's video](decisions/viewers/player-feed.md)
- [How our player plays parts](decisions/viewers/player-parts.md)
- [The player finds its way in a recording by the signed manifest](decisions/viewers/player-recordings.md)
- [Checking proofs in a browser](decisions/viewers/player.md) *(replaced in part)*
- [What playlists declare, and the time](decisions/viewers/playlist-tags.md) *(replaced in part)*
- [The playlist says who may watch](decisions/viewers/private-playback.md)
- [What stock players need](decisions/viewers/stock-players.md)
- [A takedown needs most gateways, and so does serving in an outage](decisions/viewers/takedowns-by-majority.md)
- [Where proofs fall short of the brief, and why that stays](decisions/viewers/what-proofs-cannot-promise.md)
- [A posted item waits for a segment that has every rung](decisions/viewers/which-segment-carries-a-post.md) *(replaced in part)*

## Bugs

### Cells

- [Bars stayed in a channel's old cell, and a lost cell's doubts were dropped](bugs/cells/bars-and-doubts-stay-behind.md)
- [A dead cell stranded the channels that were to move there](bugs/cells/dead-cell-strands-moving-channels.md)
- [A channel whose account was dry got gaps and `broadcast.resumed` when it moved](bugs/cells/dry-channel-gets-gaps-at-a-move.md)
- [Emptying a cell of many channels stopped every ledger node](bugs/cells/emptying-a-large-cell-stops-the-ledger.md)
- [Emptying a cell dropped usage and ended uploaders that its archives had](bugs/cells/emptying-drops-usage-and-ended-uploaders.md)
- [An ended uploader kept its channel from ever moving](bugs/cells/ended-uploader-holds-up-a-move.md)
- [A channel's events changed order when it moved](bugs/cells/events-change-order-at-a-move.md)
- [Lists, `status` and the idle leader paid for every account](bugs/cells/lists-and-standby-money-grow-with-every-account.md)
- [Two cells gave different events one id](bugs/cells/two-events-with-one-id.md)

### Checks

- [An accused worker's other renditions were listed unchecked](bugs/checks/accused-siblings-listed.md)
- [An accused cheat could take its bond back while no referee ran](bugs/checks/accused-takes-bond-back.md)
- [Disputes were not filed with a ledger node that had been added](bugs/checks/added-node-gets-no-disputes.md)
- [Two workers that overstated their speed got a channel's jobs and all their checks](bugs/checks/boasting-pair-captures-checks.md)
- [An unfinished check was forgotten while the referee was busy](bugs/checks/busy-referee-drops-doubts.md)
- [Caches kept withdrawn video](bugs/checks/caches-keep-withdrawn-video.md)
- [With no referee, one cheat made gaps for as long as that lasted](bugs/checks/cheat-makes-gaps-while-no-referee.md)
- [A second referee could bar an output that the first had cleared](bugs/checks/cleared-then-rejected.md)
- [Clips kept withdrawn video](bugs/checks/clips-keep-withdrawn-video.md)
- [A source whose colour changed convicted nobody](bugs/checks/colour-change-convicts-nobody.md)
- [An open dispute lapsed after a day](bugs/checks/dispute-lapses-after-a-day.md)
- [An open dispute was lost if every ledger node was replaced](bugs/checks/dispute-lost-with-every-node.md)
- [A large dispute never reached a referee](bugs/checks/dispute-starves.md)
- [An output was listed first, and checked afterwards](bugs/checks/doubted-output-is-listed.md)
- [Doubts took a referee from live checks, and each gap made another doubt](bugs/checks/doubts-starve-checks.md)
- [A worker that named an engine with no referee cheated unchecked](bugs/checks/engine-with-no-referee-hides-a-cheat.md)
- [A dispute was lost with its gateway, or after 30 s](bugs/checks/evidence-lost.md)
- [A ledger node that was replaced got no evidence](bugs/checks/evidence-not-copied.md)
- [Bytes that failed at one gateway were listed by another, after a ledger outage](bugs/checks/failed-bytes-at-another-gateway.md)
- [A gateway listed the bytes that it had seen fail, when they were sent again](bugs/checks/failed-bytes-listed-on-retry.md)
- [Bytes that failed at a cut-off gateway were listed at another](bugs/checks/failed-bytes-of-a-cut-off-gateway.md)
- [A failed check that only a cut-off node has](bugs/checks/failed-check-on-a-cut-off-node.md)
- [ffmpeg ran unconfined beside a key, with only a warning](bugs/checks/ffmpeg-runs-unconfined-behind-a-warning.md)
- [A referee's finding was lost if the nodes restarted during a ledger outage](bugs/checks/finding-lost-in-restart.md)
- [A lone cheat's video was listed just after every job was to be checked](bugs/checks/full-checks-miss-the-next-segment.md)
- [A leader with a full disk told gateways of no dispute](bugs/checks/full-disk-hides-disputes.md)
- [One cheat filled the docket, and the next went free](bugs/checks/full-docket-frees-second-cheat.md)
- [Gateways served video that they knew to be wrong](bugs/checks/gateways-serve-withdrawn-video.md)
- [Gateways were denied the disputes of a node that the leader cannot reach](bugs/checks/gateways-were-denied-disputes.md)
- [Wrong video is only half withdrawn if its gateway dies](bugs/checks/half-withdrawn-video.md)
- [One account's hard sources cost other accounts renditions](bugs/checks/hard-sources-cost-other-accounts.md)
- [Disputes without evidence had honest work bought twice for a day](bugs/checks/honest-accused-for-a-day.md)
- [A referee's killed ffmpeg counted as damage, and freed the cheat](bugs/checks/killed-search-frees-cheat.md)
- [Four leads in checks, from reading](bugs/checks/leads-in-checks.md)
- [A listing committed after its own check had failed](bugs/checks/listing-commits-after-finding.md)
- [The longest way of a ban took over 10 s](bugs/checks/longest-way-of-a-ban.md)
- [A look back died with its gateway](bugs/checks/look-back-dies-with-its-gateway.md)
- [An output was listed on one worker's word, though a lost copy differed](bugs/checks/lost-copy-leaves-one-workers-word.md)
- [Low ledger disks made a gateway throw evidence away](bugs/checks/low-disks-lose-evidence.md)
- [The MP4 of a clip with nothing left got 503 for good](bugs/checks/mp4-of-a-withdrawn-clip-gets-503.md)
- [Two nodes that lacked disputes vouched for each other](bugs/checks/new-node-serves-without-disputes.md)
- [An open group of H.264 with zeros convicted nobody](bugs/checks/open-group-convicts-nobody.md)
- [An operator could pick its workers' cell and gateway for nothing](bugs/checks/operator-picks-its-gateway.md)
- [A restart of the ledger lost a conviction's evidence](bugs/checks/outage-loses-a-convictions-evidence.md)
- [A gateway that restarted a day later deleted its unfiled disputes](bugs/checks/outbox-dropped-by-wrong-clock.md)
- [A node that is parted from the leader refused every dispute](bugs/checks/parted-node-refuses-disputes.md)
- [Passing over the accused handed a ring every job](bugs/checks/passing-over-hands-a-ring-every-job.md)
- [Nothing could withdraw video from a channel without parts](bugs/checks/plain-channels-keep-refuted-video.md)
- [A publisher's word could waive a check](bugs/checks/publishers-word-waives-check.md)
- [A referee whose disk stalled banned nobody](bugs/checks/referee-disk-delays-ban.md)
- [The referee's unit did not find the recommended ffmpeg](bugs/checks/referee-unit-lacks-path.md)
- [Replacing ledger nodes over a slow link lost the evidence of convictions](bugs/checks/remove-loses-conviction-evidence.md)
- [A node could be removed while another was copying its disputes](bugs/checks/remove-while-disputes-copy.md)
- [A restore lost a verdict, and a recording kept the wrong video](bugs/checks/restore-loses-a-verdict.md)
- [Right parts stayed withdrawn on a channel with a metadata track](bugs/checks/right-parts-with-a-metadata-track.md)
- [A right segment was withdrawn with a cheat's parts](bugs/checks/right-segment-is-withdrawn.md)
- [A ruling that was filed again could miss the one node that lacked it](bugs/checks/ruling-filed-again-to-a-majority.md)
- [A referee whose engine failed turned good segments into gaps](bugs/checks/sick-referee-makes-gaps.md)
- [The signer of refuted parts was never accused](bugs/checks/signer-of-refuted-parts-goes-free.md)
- [A rendition that two operators had made was paid for and left out](bugs/checks/silent-referee-loses-checked-rendition.md)
- [Evidence that was slow to upload blocked every later dispute](bugs/checks/slow-evidence-blocks-filings.md)
- [Some sound sources convicted nobody](bugs/checks/sound-sources-convict-nobody.md)
- [A listing was taken back for checks while it could still commit](bugs/checks/taken-back-while-it-could-commit.md)
- [A task could reach a worker over 10 s after its ban](bugs/checks/task-arrives-after-ban.md)
- [Three suspicions about checks, tried on real processes](bugs/checks/three-suspicions-tried.md)
- [Work that nobody could check was bought, and became gaps](bugs/checks/uncheckable-work-is-bought.md)
- [Evidence that was not yet filed lay outside `memory_mb`](bugs/checks/unfiled-evidence-outside-memory.md)
- [An unfinished check was forgotten after 30 s without a referee](bugs/checks/unfinished-check-frees-cheat.md)
- [A doubt that lost its evidence barred honest bytes](bugs/checks/unheard-doubt-bars-bytes.md)
- [A verdict stays at a gateway that is cut off from the ledger](bugs/checks/verdict-stays-at-a-cut-off-gateway.md)
- [A verdict on a whole withdrew its right parts](bugs/checks/verdict-withdraws-right-parts.md)
- [The evidence of a conviction that waited left the archive](bugs/checks/waiting-convictions-evidence-leaves-the-archive.md)
- [A withdrawal waited for the money group, and for the referee's disk](bugs/checks/withdrawal-waits-for-money-and-disk.md)

### Ingest

- [A backup that sent in bursts never went on air](bugs/ingest/backup-in-bursts-never-goes-on-air.md)
- [A backup took the last positions of a primary that finished in an outage](bugs/ingest/backup-takes-a-finished-primarys-positions.md)
- [A backup threw off a healthy publisher or uploader](bugs/ingest/backup-throws-off-a-healthy-sender.md)
- [The manual's HAProxy closed the encoders of living processes](bugs/ingest/balancer-closes-living-encoders.md)
- [The manual's balancer cut the encoders of a draining gateway](bugs/ingest/balancer-cuts-draining-encoder.md)
- [A stream over its cap took the channel, or escaped the cap](bugs/ingest/burst-takes-channel.md)
- [The camera page said "On air." when it was not, and five smaller faults](bugs/ingest/camera-page-says-on-air.md)
- [A cap on the bitrate put a publisher seconds behind](bugs/ingest/capped-publisher-falls-behind.md)
- [A publisher on a congested uplink was dropped, and did not stand by](bugs/ingest/congested-publisher-is-dropped.md)
- [The last converted sound before a stall became a segment of 1 ms](bugs/ingest/converted-sound-misses-a-stalled-segment.md)
- [An old ingest unit that crashed took the ports back](bugs/ingest/crashed-unit-takes-the-ports-back.md)
- [A dead connection took the channel from the live one](bugs/ingest/dead-connection-takes-channel.md)
- [Segments that could not begin a broadcast left a hole with no gap](bugs/ingest/dropped-first-segments-get-no-gap.md)
- [`end` missed some senders, and stopped others](bugs/ingest/end-misses-a-broadcast.md)
- [A segment was listed after `channel end` had returned](bugs/ingest/end-misses-a-start-at-the-webhook.md)
- [An uploader that `channel end` took off the air came back after a fault](bugs/ingest/ended-uploader-returns-after-a-fault.md) *(replaced)*
- [A failover from a dead publisher lost up to 1.6 s of video](bugs/ingest/failover-from-a-dead-publisher-loses-video.md)
- [A failover from a dead uploader lost video](bugs/ingest/failover-from-a-dead-uploader-loses-video.md)
- [A switch from a sender with more latency lost frames](bugs/ingest/failover-from-srt-loses-frames.md)
- [A failover in an outage left the backup's segments with no gaps](bugs/ingest/failover-in-an-outage-makes-no-gaps.md)
- [A finish beside a standby that could not start was announced as lost](bugs/ingest/finish-beside-a-stuck-standby-is-lost.md)
- [A clean finish in a long outage was announced as lost](bugs/ingest/finish-in-a-long-outage.md)
- [A frozen ingest process lost up to three segments to slates, two of them with no gap](bugs/ingest/frozen-process-loses-segments-to-slates.md)
- [A frozen relay's last burst was never listed](bugs/ingest/frozen-relay-loses-its-last-burst.md)
- [A gateway that lost its workers made gaps before its channels moved](bugs/ingest/gaps-at-a-gateway-without-workers.md)
- [A gateway that is lost together with the ledger costs the others their encoders and viewers](bugs/ingest/gateway-lost-with-the-ledger-drops-encoders.md)
- [A good stream key got a final 401 in the first seconds of an outage](bugs/ingest/good-key-gets-401-in-an-outage.md)
- [Both ingest processes kept the ports](bugs/ingest/hand-over-ends-before-its-last-word.md)
- [An auth webhook that hung held an encoder for 10 s, where the manual said 5](bugs/ingest/hanging-auth-webhook-holds-an-encoder.md)
- [An ingest process blamed a cut-off gateway for being no gateway](bugs/ingest/link-port-refusal-has-no-header.md)
- [More than four standbys stayed](bugs/ingest/more-than-four-standbys.md)
- [An encoder that moved lost a segment to its channel's cap](bugs/ingest/moved-encoder-loses-segment-to-cap.md)
- [A new key left the playlist open if its gateway restarted](bugs/ingest/new-key-leaves-the-playlist-open.md)
- [An encoder with a rotated key threw the new one off](bugs/ingest/old-key-fences-new-encoder.md)
- [An old start that was repeated began a second broadcast](bugs/ingest/old-nonce-starts-again.md)
- [An old ingest process answered WHIP offers that could not connect](bugs/ingest/old-process-answers-whip-offers.md)
- [A gateway forgot positions that it had to report](bugs/ingest/older-note-cancels-a-newer.md)
- [After a loss, a browser's sound was garbled for seconds](bugs/ingest/opus-with-error-correction-is-garbled.md)
- [An outage of 12 s dropped encoders from a lightly loaded ingest process](bugs/ingest/outage-drops-encoders-for-memory.md)
- [A gateway held its own pause against its senders](bugs/ingest/own-pause-held-against-senders.md)
- [A pause with padding or reports in it turned the last video into a gap](bugs/ingest/padding-hides-a-stall.md)
- [A gateway that woke from a pause dropped its encoders as idle](bugs/ingest/pause-drops-encoders.md)
- [The playlist closed though a backup waited](bugs/ingest/playlist-closes-though-a-backup-waits.md)
- [A cut-off gateway's last segments got no gap](bugs/ingest/positions-of-a-cut-off-gateway.md)
- [After one dip, a publisher flooded its own uplink for good](bugs/ingest/publisher-floods-own-uplink.md)
- [A publisher did not say why it could not start](bugs/ingest/publisher-hides-why-start-failed.md)
- [Over HTTPS, a publisher never replaced a silent connection](bugs/ingest/publisher-https-dead-connection.md)
- [A publisher behind another cell's gateway met a new clock at each try](bugs/ingest/publisher-meets-a-new-clock-each-time.md)
- [The stream key alone took a publisher's channel off air](bugs/ingest/publisher-only-taken-by-stream-key.md)
- [A publisher let a segment die on a slow path](bugs/ingest/publisher-slow-path.md)
- [The publisher succeeded on an empty input](bugs/ingest/publisher-succeeds-on-empty-input.md)
- [`tombola publish` exited 0 though nothing was listed](bugs/ingest/publisher-succeeds-with-only-gaps.md)
- [A publisher that started in an outage listed its first segments late](bugs/ingest/publisher-that-starts-in-an-outage-lists-late.md)
- [A relay's punctual burst was taken to be late](bugs/ingest/punctual-burst-taken-for-late.md)
- [A push reopened a closed playlist without the auth webhook](bugs/ingest/push-reopens-without-the-webhook.md)
- [A recorded channel's backlog was listed after its 6 s](bugs/ingest/recorded-backlog-listed-late.md)
- [A sender that was refused still took the channel off air](bugs/ingest/refused-encoder-fences.md)
- [The first segment after funds returned became a gap](bugs/ingest/refused-position-became-a-gap.md)
- [A refused push fixed the ladder of a broadcast that had not begun](bugs/ingest/refused-push-fixes-a-ladder.md)
- [The repeat of a listed segment was refused for funds](bugs/ingest/repeated-push-is-refused.md)
- [A replaced uploader's video was lost when its backup failed](bugs/ingest/replaced-uploader-loses-video.md)
- [A recording of a standby's encrypted SRT took the channel](bugs/ingest/replayed-standby-takes-channel.md)
- [A broadcast that started again skipped segments](bugs/ingest/restart-skips-segments.md)
- [A returning primary was signed over 30 s in the past](bugs/ingest/returning-primary-has-old-dates.md)
- [The first segment after funds return is lost in an old gap](bugs/ingest/reused-position-had-become-a-gap.md)
- [The lab's sender lost a segment at a reused position, and the product's does not](bugs/ingest/reused-position-in-the-labs-sender.md)
- [A rolling restart lost the frames of an encoder that had just moved](bugs/ingest/rolling-restart-loses-moved-encoder.md)
- [The second ID3 tag of a PES packet was dropped, and not named](bugs/ingest/second-id3-tag-of-a-packet.md)
- [A starved gateway listed segments 18 s late](bugs/ingest/segments-dated-by-their-reading.md)
- [A segment that only a frozen gateway has gets no gap in time](bugs/ingest/segments-that-nobody-can-report.md)
- [After a stall of 300 ms, a sender cancelled the gateway that had taken over](bugs/ingest/sender-cancels-the-gateway-that-took-over.md)
- [Who may take a channel](bugs/ingest/senders.md)
- [A silent encoder came back on air by itself](bugs/ingest/silent-encoder-resumes.md)
- [After an outage a slate had other tracks than its stream, and never the metadata track](bugs/ingest/slate-has-the-wrong-tracks.md)
- [A slate of a turned photo lay on its side](bugs/ingest/slate-lies-on-its-side.md)
- [Each return from a slate put viewers further behind](bugs/ingest/slates-overlap-a-returned-encoder.md)
- [Converted sound fell silent whenever its layout changed](bugs/ingest/sound-falls-silent-at-a-new-layout.md)
- [A standby's segments were listed 8.5 s after ingest](bugs/ingest/spares-listed-late.md)
- [A channel named `m` could not take encrypted SRT](bugs/ingest/srt-channel-named-m.md)
- [A draining gateway threw away SRT video that it had acknowledged](bugs/ingest/srt-drain-drops-acknowledged.md)
- [An SRT caller that was held up as it finished left its playlist open](bugs/ingest/srt-finish-taken-for-timeout.md)
- [An SRT stream with a long latency lost its end](bugs/ingest/srt-loses-its-end.md)
- [One lost packet failed an SRT handshake](bugs/ingest/srt-lost-handshake-reply.md)
- [Three SRT packets killed a gateway](bugs/ingest/srt-packet-kills-gateway.md)
- [An SRT caller that timed out closed its playlist](bugs/ingest/srt-timeout-taken-for-finish.md)
- [A woken gateway started a broadcast from a closed RTMP connection](bugs/ingest/stale-rtmp.md)
- [A woken gateway started a broadcast from a dead SRT connection](bugs/ingest/stale-srt.md)
- [A standby had no limit on speed](bugs/ingest/standby-has-no-limit-on-speed.md)
- [A standby was previewed only once](bugs/ingest/standby-previewed-once.md)
- [A standby that had missed one answer never went on air](bugs/ingest/standby-that-missed-an-answer.md)
- [A stream whose start waited for the ledger was listed up to 12 s late](bugs/ingest/start-in-outage-lists-late.md)
- [After a stop, a backup repeats an SRT primary's latency buffer](bugs/ingest/stop-repeats-the-latency-buffer.md)
- [After a stall of its uplink, a stream's segments were listed over 6 s after they came](bugs/ingest/stream-stays-behind-after-a-stall.md)
- [A switch of encoders showed up to 7 s twice](bugs/ingest/switch-repeats-too-much.md)
- [A switch from or to a sender in bursts lost video](bugs/ingest/switches-of-relays-lose-video.md)
- [A take-over sent an encoder to a closed port](bugs/ingest/take-over-sends-encoder-to-closed-port.md)
- [An SRT caller that answered no ACK grew its process without bound](bugs/ingest/unanswered-acks-grow-the-process.md)
- [A warning to ffmpeg lost the last 21 to 25 s of a film](bugs/ingest/warning-loses-the-end-of-a-film.md)
- [A pause of the ingest process put seconds of silence and still picture into a WHIP broadcast](bugs/ingest/whip-backlog-one-track-first.md)
- [A WHIP sender that gave its parameter sets once had no picture, or lost it for good](bugs/ingest/whip-parameter-sets-once.md)
- [An ingest process could not restart while its predecessor had had a WHIP session](bugs/ingest/whip-port-blocks-a-restart.md)
- [Two in five of a browser's segments began with no keyframe](bugs/ingest/whip-segments-begin-with-no-keyframe.md)
- [After a hand-over, a WHIP session's URL gave 404](bugs/ingest/whip-session-is-lost-to-its-url-at-a-hand-over.md)
- [A WHIP sender that began with a burst had late sound for good](bugs/ingest/whip-sound-after-a-burst.md)
- [After a mute, a browser's sound stayed early](bugs/ingest/whip-sound-after-a-mute.md)
- [A reconnect window closed on an encoder that had returned](bugs/ingest/window-closes-on-a-returned-encoder.md)
- [An ingest process that woke dropped its encoders for memory](bugs/ingest/woken-process-drops-encoders-for-memory.md)

### Ledger

- [`ledger add` stopped the ledger until the newcomer had its snapshot](bugs/ledger/add-stops-ledger.md) *(replaced in part)*
- [A channel that moved into a new cell cost other channels a segment](bugs/ledger/adoption-moves-a-new-groups-clock.md)
- [A busy ledger stayed behind after an outage](bugs/ledger/busy-ledger-stays-behind.md)
- [A page of large channels stopped a cell for good](bugs/ledger/catalog-page-too-large.md)
- [A confirmed `end` did not hold while a cell had an order to report](bugs/ledger/confirmed-end-does-not-hold.md)
- [A starved gateway's date crept back](bugs/ledger/date-creeps-back-on-a-starved-node.md)
- [An `end` in an outage said that a resumed channel was suspended](bugs/ledger/end-answers-suspended.md)
- [Some failed writes ended a ledger node with a stack trace](bugs/ledger/failed-write-stack-trace.md)
- [A follower whose disk had hung said that it served](bugs/ledger/follower-with-hung-disk.md)
- [A new ledger's last node told staff to move folders away](bugs/ledger/founding-node-calls-others-strangers.md)
- [A leader that is short of CPU is deposed while it works](bugs/ledger/full-leader-is-deposed.md)
- [After a cut, a gap waited a second for its gateway to reconnect](bugs/ledger/gap-waits-for-a-slow-dial.md)
- [A leader hands its groups to a follower whose link is full](bugs/ledger/handback-to-full-link.md)
- [A crash lost broadcasts from the history](bugs/ledger/history-acknowledged-from-memory.md)
- [One peer with a hung disk kept an empty ledger node from serving](bugs/ledger/hung-peer-keeps-node-waiting.md)
- [An idle node copied an empty map fifty times a second](bugs/ledger/idle-node-copies-an-empty-map.md)
- [A large command caused elections for ever on a slow link](bugs/ledger/large-command-causes-elections.md)
- [One account's large channels pushed all others out of every gateway's copy](bugs/ledger/large-records-push-out-other-channels.md)
- [A large snapshot never reached a node with an empty disk](bugs/ledger/large-snapshot-never-arrives.md)
- [A `ledger add` that was given up undid a later `ledger remove`](bugs/ledger/late-change-of-members.md)
- [After a restart with the clocks behind, a gap could be 4 s late](bugs/ledger/late-gap-after-a-restart-with-wrong-clocks.md)
- [Gaps came after their 6 s](bugs/ledger/late-gaps.md)
- [A leader whose link was full kept the lead](bugs/ledger/leader-on-a-full-link.md)
- [A publisher could erase its usage with a leap](bugs/ledger/leap-erases-usage.md)
- [A gateway with two links to a leader was taken for gone](bugs/ledger/live-gateway-taken-for-gone.md)
- [A node that was just left alone waited for a removed peer](bugs/ledger/lone-node-waits-for-removed-peer.md)
- [A head could have thousands of lines on the ledger's port, the link's and the console's](bugs/ledger/long-heads-on-node-ports.md)
- [After an outage of over 256 s, the lost segments had no gaps](bugs/ledger/long-outage-has-no-gaps.md)
- [One crash and one lost disk lost fundings while a third node was added](bugs/ledger/lost-disk-while-adding-third-node.md)
- [The order of `--member` was ignored](bugs/ledger/member-order-ignored.md)
- [A gateway that started in an outage served playlists without their gaps](bugs/ledger/new-gateway-reads-ahead-of-notes.md) *(replaced)*
- [A ledger that was grown from one node split on an old disk](bugs/ledger/old-disk-of-grown-ledger.md)
- [One channel's new key stopped every channel of a gateway that had lost the money group](bugs/ledger/one-channels-change-stops-a-cut-off-gateway.md)
- [One cut link stopped a cell's takedowns](bugs/ledger/one-cut-link-stops-a-cells-takedowns.md)
- [One `end` also ended the next broadcast, at a gateway that had lost the money group](bugs/ledger/one-end-ends-the-next-broadcast.md)
- [A peer that was paused in mid-copy kept a node from serving](bugs/ledger/paused-peer-holds-up-node.md)
- [`peak_viewers` fell after a ledger node was paused](bugs/ledger/peak-viewers-falls-after-a-pause.md)
- [A read just after an outage showed an overdue position undecided](bugs/ledger/read-overtakes-a-waiting-note.md)
- [After an outage, a read overtook another gateway's note](bugs/ledger/read-overtakes-another-gateways-note.md) *(replaced)*
- [After an outage, reads overtook the notes that a busy ledger was slow to take](bugs/ledger/read-overtakes-notes-at-a-busy-ledger.md) *(replaced)*
- [Moving every ledger node took the network down](bugs/ledger/replace-all-ledger-nodes.md)
- [Replicas numbered one moment's notices differently](bugs/ledger/replicas-number-notices-differently.md)
- [Another admin's repeat of `fund approve` paid again after an upgrade](bugs/ledger/review-repeated-across-finalize.md)
- [A leader whose log was not read stopped the network](bugs/ledger/stalled-log-stops-network.md)
- [A gateway that missed a large import never caught up](bugs/ledger/sync-has-no-pages.md)
- [A header with no date makes its gap late](bugs/ledger/undated-header-makes-a-late-gap.md)
- [An owner grew every node with fields that no build knows](bugs/ledger/unknown-fields-bloat.md)
- [An owner that read no answers filled the leader's memory](bugs/ledger/unread-lists-fill-ledger.md)
- [A channel that never broadcast hung every ledger node](bugs/ledger/unused-channel-hangs-ledger.md)
- [After an upgrade, replicas counted a playlist's revisions differently](bugs/ledger/upgrade-splits-revisions.md)
- [Votes split again and again](bugs/ledger/votes-split-again.md)

### Overload

- [Two empty lines switched the count of a head's lines off](bugs/overload/blank-lines-uncount-head.md)
- [Dead callers filled the kernel's queue of a starved gateway](bugs/overload/dead-callers-fill-the-kernels-queue.md)
- [Workers above the rate cap hid a shortage](bugs/overload/dear-worker-hides-shortage.md)
- [One failed accept left a port open and dumb](bugs/overload/failed-accept-ends-a-port.md)
- [A gateway that froze in the middle of a copy kept room at its peer](bugs/overload/frozen-peer-keeps-room.md)
- [Healthy gateways were avoided, came back, and were avoided again](bugs/overload/healthy-gateways-are-avoided.md)
- [Unfinished handshakes took a gateway past its memory](bugs/overload/https-port-memory.md)
- [Huge pages take a full gateway past its memory](bugs/overload/huge-pages-pass-the-memory-limit.md)
- [One grainy source made an idle fleet refuse plain ones for good](bugs/overload/idle-fleet-refuses-for-good.md)
- [Idle workers that overstated their capacity closed admission](bugs/overload/idle-worker-closes-admission.md)
- [Strangers on a gateway's link port took 1 GiB](bugs/overload/link-port-memory.md)
- [A refusal of a minute ended the playlist of a connected encoder](bugs/overload/long-refusal-ends-the-playlist.md)
- [An account with a low rate cap had other accounts refused](bugs/overload/low-cap-closes-admission.md)
- [A narrow link in the other zone made gaps at healthy gateways](bugs/overload/narrow-link-in-the-other-zone-makes-gaps.md)
- [One address could take every HTTPS handshake](bugs/overload/one-address-takes-handshakes.md)
- [One stall was taken for a full link, and remembered for minutes](bugs/overload/one-stall-is-taken-for-a-full-link.md)
- [An encoder's segment could be refused for memory after it was mostly paid for](bugs/overload/paid-segment-refused-for-memory.md)
- [Senders that had gone kept their places in a gateway's registry](bugs/overload/past-senders-keep-the-places.md)
- [With one peer, a gateway took that peer's full link for its own](bugs/overload/peers-full-link.md)
- [Gateways polled the ledger for recorders and slates that the network did not have](bugs/overload/polls-for-what-a-network-lacks.md)
- [Segments that were kept for late results lay outside `memory_mb`](bugs/overload/recalls-outside-memory.md)
- [Starved gateways spent their CPU on the channels that they had refused](bugs/overload/refusals-keep-starved-gateways-starved.md)
- [A refused channel's positions got no gap until it returned](bugs/overload/refused-channel-strands-positions.md)
- [A channel's rest outlasted the channels that it made room for](bugs/overload/rest-outlasts-its-sharers.md)
- [A ledger that had restarted slowly was cut just as it kept up](bugs/overload/slow-restart-is-cut-though-it-keeps-up.md)
- [A starved gateway with under 120 channels never shed any](bugs/overload/small-gateways-never-shed.md)
- [One thrifty channel kept all others new for a minute](bugs/overload/thrifty-channel-keeps-others-on-trial.md)

### Payments

- [The fund paid out more than an account's deposit and reserve](bugs/payments/advance-with-no-pledge.md)
- [Arrears waited for a gateway that was away](bugs/payments/arrears-wait-for-an-absent-gateway.md)
- [A retired bond waited a second hour after its cell's hiccup](bugs/payments/bond-waited-a-second-period-after-a-hiccup.md)
- [Books were paid out without their voids](bugs/payments/books-drawn-without-voids.md)
- [Renditions were bought again on a host that took CPU away](bugs/payments/bought-again-on-a-busy-host.md)
- [A gateway that was cut off from its peers bought segments that others then bought again](bugs/payments/bought-twice-after-a-cut.md)
- [After a gateway's death, a segment was bought by both of the next two](bugs/payments/bought-twice-after-a-death.md)
- [A publisher that was silent for 2.2 s had its segment bought twice](bugs/payments/bought-twice-after-a-hiccup.md)
- [A gateway that paused for half a second had a segment bought twice](bugs/payments/bought-twice-after-a-pause.md)
- [A segment that was sent again to the same gateway was paid for nearly twice](bugs/payments/bought-twice-after-a-reset.md)
- [A starved worker finished jobs that had long been cancelled](bugs/payments/cancel-unread-behind-trailer.md)
- [Accounts bore more than their price among cheats](bugs/payments/cheats-raise-a-bill.md)
- [A checked job was bought again and again at its account's cost](bugs/payments/checked-job-is-bought-again-and-again.md)
- [A convict got no ticket for a result that it had earned](bugs/payments/convicts-debts-lapse.md)
- [A worker was paid for copies of outputs that were already listed](bugs/payments/copy-of-listed-output-is-paid.md)
- [A result that crossed its cancel was paid, and never used](bugs/payments/crossed-result.md)
- [A gateway's death charged an account for a worker that made nothing](bugs/payments/dead-gateway-charges-for-a-stalled-worker.md)
- [A dead gateway's refunds took up to 30 minutes](bugs/payments/dead-gateways-refund-comes-late.md)
- [A debt from before `upgrade finalize` dies with its gateway (open)](bugs/payments/debt-before-finalize.md)
- [An account's last segment was taken, worked on unpaid, and became a gap](bugs/payments/dry-account-gets-gap.md)
- [Four more suspicions, tried on real processes](bugs/payments/four-suspicions-tried.md)
- [The fund kept a cheat's bond for prizes that it never repaid](bugs/payments/fund-keeps-the-bond-share-of-a-denied-refund.md)
- [`funds.low` came with 99.5% of the deposit left](bugs/payments/funds-low-comes-too-soon.md)
- [A result that was handed in late went unpaid if its account had run dry](bugs/payments/handed-in-result-finds-account-dry.md) *(replaced in part)*
- [Jobs started up to 4 s after a suspension](bugs/payments/jobs-after-a-suspension.md)
- [A result after its listing: work, or a copy?](bugs/payments/late-result-or-copy.md)
- [A `fund trust` that had timed out undid a later `fund distrust`](bugs/payments/late-trust-undoes-a-distrust.md)
- [An operator that lowered its rate had its own worker decline jobs](bugs/payments/lower-rate-declines-jobs.md)
- [Many withdrawals at once lost their events](bugs/payments/many-withdrawals-lost-their-events.md)
- [A gateway on an old disk paid a late result twice](bugs/payments/old-debt-file-pays-twice.md)
- [One cell's trouble made every round take 22 s](bugs/payments/one-cells-trouble-slowed-every-round.md)
- [One standby book sent all of a gateway's tickets to its cell](bugs/payments/one-standby-book-sent-all-tickets-to-the-cell.md)
- [Work that is paid for can become a gap](bugs/payments/paid-for-and-not-listed.md) *(replaced in part)*
- [A withdrawal that had been paid was cancelled after a restore, and paid again](bugs/payments/paid-withdrawal-cancelled-after-a-restore.md)
- [A worker lost a part's receipt, and with it its pay](bugs/payments/part-receipt-lost-beside-a-result.md)
- [Prizes that awaited their charge raised the limit on refunds](bugs/payments/pending-prizes-raise-the-limit.md)
- [A publisher could hide video from its usage](bugs/payments/publisher-hides-video-from-usage.md)
- [A worker raised its rate in mid-job, and was paid twenty times the cap](bugs/payments/rate-raised-in-mid-job.md)
- [A result that was handed in late could be paid twice](bugs/payments/recalled-result-paid-twice.md)
- [Usage priced a refereed job at the default rate](bugs/payments/refereed-job-has-the-default-price.md)
- [A deposit's refund went to the reserve](bugs/payments/refund-goes-to-the-wrong-balance.md)
- [An account with uneven frames was refused with 40% of its deposit unspent](bugs/payments/refused-with-third-unspent.md)
- [A refused withdrawal's event held up its holder's others](bugs/payments/refused-withdrawal-event-held-up-others.md)
- [An approval that another admin repeated paid twice](bugs/payments/repeated-approval-pays-twice.md)
- [A report whose answer was lost dropped a worker's pay](bugs/payments/repeated-report-drops-a-debt.md)
- [The reserve paid for new segments](bugs/payments/reserve-pays-for-segments.md)
- [A result that followed a refused proposal went unpaid](bugs/payments/result-after-a-refused-proposal.md)
- [A result for a gap went unpaid when the ledger was slow](bugs/payments/result-for-a-gap.md)
- [Two kinds of result were never handed in on the next link](bugs/payments/result-not-handed-in.md)
- [A worker seemed to count a result twice](bugs/payments/result-seemed-to-count-twice.md)
- [A punctual sender is charged for a gap in overload](bugs/payments/sender-charged-in-overload.md)
- [An honest worker that was silent for over 8 s lost the pay for results that it had made](bugs/payments/silent-worker-loses-pay.md)
- [A slow ledger left listed segments uncharged](bugs/payments/slow-ledger-makes-listings-free.md)
- [A slow ledger has the fund repay a cheat's gap](bugs/payments/slow-ledger-repays-a-cheats-gap.md)
- [A nearly dry account is refused for a few seconds after its channel moves](bugs/payments/small-account-refused-after-a-move.md)
- [The audit saw a closed source where there was none](bugs/payments/source-closed-though-its-sender-kept-up.md)
- [Arrears that both balances had paid went back to the deposit](bugs/payments/split-arrears-go-back-to-the-deposit.md)
- [A starved link is taken for a silent sender](bugs/payments/starved-link-looks-silent.md) *(replaced in part)*
- [A starved worker makes the audit blame its gateway](bugs/payments/starved-worker-misleads-audit.md)
- [A leader's wrong clock filed operators' pay under the wrong day](bugs/payments/statement-under-the-wrong-day.md)
- [A gateway that stopped cleanly left a vanished worker's tickets standing](bugs/payments/stop-leaves-tickets.md)
- [A gateway that stopped or died dropped an earned debt](bugs/payments/stopped-gateway-drops-an-earned-debt.md)
- [A gateway that stopped in an outage paid a result twice](bugs/payments/stopping-gateway-pays-twice.md)
- [A task reaches its worker after its position is shown](bugs/payments/task-arrives-after-its-position-is-shown.md)
- [An upload was bought twice when its gateway paused](bugs/payments/upload-bought-twice-after-a-pause.md) *(replaced in part)*
- [A leader with a wrong clock filed usage under the wrong hour](bugs/payments/usage-under-the-wrong-hour.md)
- [A withdrawal got no event if its id had another's checksum](bugs/payments/withdrawal-with-anothers-checksum-had-no-event.md)
- [An enrolled worker that could not start kept its bond locked](bugs/payments/worker-that-could-not-start-kept-its-bond-locked.md)
- [After a ledger outage, workers declined good tickets](bugs/payments/workers-decline-after-outage.md)

### Recording

- [Recorders took a bare mount point for their store](bugs/recording/bare-mount-point.md)
- [Both copies of a kept source went to one zone, and a single copy stayed single](bugs/recording/both-copies-in-one-zone.md)
- [A busy ingest process dropped sources that it held](bugs/recording/busy-ingest-process-drops-sources.md)
- [Clips and thumbnails counted gaps that the playlist leaves out](bugs/recording/clip-cut-early.md)
- [A clip was refused as over 128 MiB, though its MP4 would have had 125](bugs/recording/clip-refused-though-its-mp4-fits.md)
- [Clips failed during an upgrade in random order](bugs/recording/clips-fail-during-an-upgrade.md)
- [Clips with references timed out when a few came at once](bugs/recording/clips-with-references-time-out.md)
- [A file that was cut in two broadcasts was stored twice](bugs/recording/cut-in-two-broadcasts.md)
- [One damaged pack stopped a channel's recording, listing and erasure](bugs/recording/damaged-pack.md)
- [A deleted channel left files for a day](bugs/recording/deleted-channel-left-files.md)
- [Deleting a clip took segments from the live recording](bugs/recording/deleted-clip-took-live-segments.md)
- [The end of a deleted recording came back](bugs/recording/deleted-end-comes-back.md)
- [A deleted recording's sources came back in the next](bugs/recording/deleted-sources-come-back.md)
- [A deleted channel's private video entered its namesake's recording](bugs/recording/deleted-video-enters-a-namesakes-recording.md)
- [A deleted recording kept its packs in a folder](bugs/recording/deletion-left-packs.md)
- [Emptying a cell destroyed the video on its recorders' disks](bugs/recording/emptying-destroyed-spooled-video.md)
- [Emptying a cell lost the uploads that came meanwhile](bugs/recording/emptying-loses-uploads.md)
- [Recordings were erased after their retention had been lifted](bugs/recording/erased-after-the-retention-was-lifted.md)
- [Recorders exited if the whole network restarted without the store](bugs/recording/exit-after-a-cold-start.md)
- [After a move, the export omitted sources and said that none was waiting](bugs/recording/export-after-a-move-omitted-sources.md)
- [After an outage, the export did not name a dead recorder](bugs/recording/export-did-not-name-a-dead-recorder.md)
- [An export kept a withdrawn segment, and never replaced a damaged one](bugs/recording/export-keeps-withdrawn-and-damaged-files.md)
- [A folder that could not be listed was taken for an empty one](bugs/recording/failed-listing-taken-for-empty.md)
- [One fast clock erased recordings](bugs/recording/fast-leader-erases-recordings.md)
- [A signer's fast clock lost its kept sources](bugs/recording/fast-signer-loses-kept-sources.md)
- [What a cut-off gateway held is not kept if its encoder has moved](bugs/recording/fenced-source-is-not-kept.md)
- [A network's first recorder recorded nothing until the ledger was upgraded](bugs/recording/first-recorder-and-an-old-ledger.md)
- [A segment that was listed just after recording was turned on could be left out](bugs/recording/first-segment-left-out.md)
- [Full archives of the ledger stopped all recording](bugs/recording/full-archives.md)
- [A recorder with a full disk stayed the second holder](bugs/recording/full-disk-counted-as-a-copy.md)
- [Nothing could be deleted from a full store](bugs/recording/full-store.md)
- [Gaps at a recording's ends gave a wrong date and a wrong length](bugs/recording/gaps-at-a-recordings-ends.md)
- [Gateways went on using revoked recorders](bugs/recording/gateways-use-revoked-recorders.md)
- [A hung folder stopped a live recording's playlist](bugs/recording/hung-folder.md)
- [A ledger node took its ignorance of a recorder for an empty spool](bugs/recording/ignorance-taken-for-an-empty-spool.md)
- [A kept source was dated by when its request was read](bugs/recording/kept-source-is-dated-when-it-is-read.md)
- [Kept uploads sorted out of order](bugs/recording/kept-uploads-sort-out-of-order.md)
- [Video was kept after an order, where the last release had a part](bugs/recording/last-releases-orders-and-senders-have-no-dates.md)
- [A late answer led a recorder into a deleted recording](bugs/recording/late-answer-and-a-deletion.md)
- [A call that arrived late let a node grant a lease early](bugs/recording/late-call-granted-a-lease-early.md)
- [An order after an outage discarded its kept sources](bugs/recording/later-order-discards-kept-sources.md)
- [A later setting lost video that recorders had yet to fetch](bugs/recording/later-settings-lose-video.md)
- [A live clip lacked the segment that was just listed](bugs/recording/live-clip-lacks-the-newest-segment.md)
- [A live clip had video from before a change of policy](bugs/recording/live-clip-of-the-last-recording.md)
- [A loss got no gap if no recorder ran for over an hour](bugs/recording/loss-with-no-gap.md)
- [A signed index named the wrong gaps as missing](bugs/recording/missing-names-the-wrong-gaps.md)
- [A channel moved before its recorders had stored it](bugs/recording/move-before-the-video-was-stored.md)
- [Clips were refused, lost their sync, or had pictures out of order](bugs/recording/mp4-had-its-own-idea-of-media.md)
- [A clip's MP4 passed over the source](bugs/recording/mp4-passes-over-the-source.md)
- [A deleted channel's video stayed if its name was used 64 more times](bugs/recording/name-used-64-times-keeps-deleted-video.md)
- [Recorders never caught up after an outage of the store](bugs/recording/never-catching-up.md)
- [A small source's recording had no playlist](bugs/recording/no-index-for-substitutes.md)
- [Recordings could not be played after a move to a cell with no recorder](bugs/recording/no-recorder-in-the-new-cell.md)
- [A flipped bit in a head of version 6 was believed](bugs/recording/old-heads-have-no-checksum.md)
- [Recorders with an old network file were not found](bugs/recording/old-network-file.md)
- [Another cell's refusals lost an outage's sources](bugs/recording/old-route-loses-sources.md)
- [An outage's uploads were discarded for an order that was long over](bugs/recording/older-order-discards-an-outages-uploads.md)
- [A store that came back older left holes that showed as no gaps](bugs/recording/older-store.md)
- [One damaged source stopped the export of all](bugs/recording/one-damaged-file-stopped-an-export.md)
- [`status` was healthy with one recorder in a cell](bugs/recording/one-recorder-in-a-cell-was-healthy.md)
- [A ready recording of only gaps had no playlist](bugs/recording/only-gaps.md)
- [A live playlist was refused if its owner died just as the store went down](bugs/recording/owner-takes-its-last-tip.md)
- [MinIO's leftover of an interrupted write stopped a channel for good](bugs/recording/prefix-taken-for-a-pack.md)
- [A recording kept video from while recording was off](bugs/recording/recorded-while-off.md)
- [Segments were gone before a late recorder asked](bugs/recording/recorders-late-for-a-segment.md)
- [The choice of renditions turned listed video into gaps](bugs/recording/renditions-filtered-to-nothing.md)
- [A repeated request made a second clip](bugs/recording/repeated-clip.md)
- [Repeats of a refused clip were told that it was deleted](bugs/recording/repeats-of-a-refused-clip.md)
- [A recorder that restarted in an outage took no more sources](bugs/recording/restarted-recorder-kept-no-sources.md)
- [Recorders took a restore's leap for lost segments](bugs/recording/restores-leap-taken-for-a-loss.md)
- [A rolling restart dropped what gateways kept for late recorders](bugs/recording/rolling-restart-drops-what-waits-for-recorders.md)
- [A sole recorder on a slow link got no feed](bugs/recording/slow-link-taken-for-a-pause.md)
- [A segment that was listed with its sound alone kept no picture](bugs/recording/sound-alone-keeps-no-picture.md)
- [Video was kept while recording was off](bugs/recording/source-kept-while-recording-is-off.md)
- [In an outage, every source could be sent to the dead gateway](bugs/recording/sources-sent-only-to-a-dead-gateway.md)
- [Sources were stored with two recordings](bugs/recording/sources-stored-twice.md)
- [Four ways for a source to pass an order](bugs/recording/sources-that-pass-an-order.md)
- [A segment that the spool had lost was given up while gateways still had it](bugs/recording/spool-loss-during-a-ledger-outage.md)
- [A segment on a recorder's disk was refused as damaged](bugs/recording/spooled-segment-read-as-damaged.md)
- [A stored source was copied back to a recorder that had restarted](bugs/recording/stored-source-copied-back.md)
- [A sender was given the terms of the key that replaced its own](bugs/recording/terms-of-the-next-key.md)
- [A recording whose tracks changed stopped stock players](bugs/recording/tracks-change.md)
- [A live recording got shorter in a split](bugs/recording/two-owners-in-a-split.md) *(replaced)*
- [One unanswered listing stopped all erasure](bugs/recording/unanswered-listing.md)
- [`verify` failed an honest recording in a reconnect window](bugs/recording/verify-fails-in-a-reconnect-window.md)
- [`verify` failed a live playlist with withdrawn video](bugs/recording/verify-fails-withdrawn-video.md)
- [`verify` passed a recording whose stand-ins were cut](bugs/recording/verify-misses-stand-ins.md)
- [`verify` passed an export with all its sources removed](bugs/recording/verify-passed-without-sources.md)
- [A bucket with versioning kept deleted video](bugs/recording/versioned-bucket.md) *(replaced in part)*
- [A viewer waited without end at a gateway that could not reach the recorder](bugs/recording/viewer-held-without-end.md)
- [Withdrawn video came back in a live recording](bugs/recording/withdrawn-video-comes-back.md) *(replaced in part)*

### Restores

- [An account that was deleted in a restore's pause got its money back, and stayed deleted](bugs/restores/account-deleted-in-pause.md)
- [A bond was paid out twice](bugs/restores/bond-paid-twice.md) *(replaced)*
- [A restore gave a publisher's broadcast number to another encoder](bugs/restores/broadcast-numbers-after-restore.md)
- [After a restore, a cell obeyed a revoked admin](bugs/restores/cell-obeys-a-revoked-admin-after-a-restore.md)
- [A channel that was entered again lost its recordings](bugs/restores/channel-entered-again-loses-recordings.md)
- [Past a hole, a convict's operator withdrew the bond](bugs/restores/convict-withdraws-its-bond.md)
- [A conviction was announced again after a restore](bugs/restores/conviction-announced-again.md)
- [A customer with no money filled every node's change log](bugs/restores/customer-fills-change-log.md)
- [A deleted channel came back with its key](bugs/restores/deleted-channel-comes-back.md)
- [A payout whose withdrawal was lost swallowed a later one](bugs/restores/early-payout-swallows-later-withdrawal.md) *(replaced)*
- [An emptied archive confirmed what it could not restore](bugs/restores/emptied-archive-confirms.md)
- [An empty node brought the ledger from before a restore back to life](bugs/restores/empty-node-revives-old-history.md)
- [A repeated `cell empty` suspended a channel that staff had resumed](bugs/restores/emptying-again-suspends-a-resumed-channel.md)
- [What staff were told to enter again undid later decisions](bugs/restores/entering-again-undoes-later-decisions.md)
- [A channel's events, usage and history passed to the next channel of its name](bugs/restores/events-and-usage-of-a-namesake.md)
- [Events through a restore](bugs/restores/events-through-restore.md)
- [A lost ledger's fast clock makes a redo take a restore for undone (open)](bugs/restores/fast-clock-undoes-restore.md) *(replaced)*
- [`finalize` was refused for a cell's referee that was running](bugs/restores/finalize-misses-a-cells-referee.md)
- [An upgrade was finalized past a referee that was down](bugs/restores/finalize-passes-absent-nodes.md)
- [A former owner's replaced keys worked again](bugs/restores/former-owners-keys-come-back.md)
- [A full disk dropped lines of the change log](bugs/restores/full-disk-drops-change-lines.md) *(replaced)*
- [A redo with a fuller log cannot bring back an overturned conviction](bugs/restores/fuller-log-loses-conviction.md) *(replaced)*
- [A redo with a fuller log leaves deposit in the reserve](bugs/restores/fuller-log-mixes-deposit-and-reserve.md) *(replaced)*
- [A withdrawal from the fund came back after a hole](bugs/restores/fund-withdrawal-comes-back.md)
- [Gateways served the lost ledger's playlists](bugs/restores/gateways-serve-lost-playlists.md)
- [Past a hole, a name lost staff's cap, or kept a lifted suspension](bugs/restores/hole-loses-what-a-name-inherits.md)
- [Past a hole before `finalize`, carried changes lost part of their effect](bugs/restores/hole-undoes-finalize.md)
- [A hung change log kept a node from stopping](bugs/restores/hung-change-log-blocks-stop.md)
- [A hung change log holds up the money group's snapshots (open)](bugs/restores/hung-change-log-holds-snapshots.md) *(replaced)*
- [The manual said that a restore takes a thief's stream keys away](bugs/restores/keyless-promised-too-much.md)
- [A restore announced listed segments as gaps](bugs/restores/listed-segments-announced-as-gaps.md)
- [A second restore redid what the first release had closed](bugs/restores/older-backup-revives-what-release-closed.md) *(replaced)*
- [A redone overturn also pardoned a later verdict](bugs/restores/overturn-pardons-later-verdict.md) *(replaced)*
- [An owner escaped staff's limits while the ledger was paused](bugs/restores/owner-escapes-cap-in-pause.md)
- [A restore's pause used up the time to convict a retired worker](bugs/restores/pause-uses-up-unlock-period.md)
- [A paused ledger let encoders on air, with only gaps](bugs/restores/paused-ledger-admits-broadcasts.md)
- [After a restore, an open player waited for positions to catch up](bugs/restores/player-after-restore.md)
- [A restore used positions again](bugs/restores/positions-go-back.md)
- [A deleted public channel stayed in place of its private successor](bugs/restores/public-channel-in-place-of-successor.md)
- [Stale archives drew public seeds again](bugs/restores/public-seeds-drawn-again.md)
- [A publisher stayed off air after a restore](bugs/restores/publisher-through-restore.md)
- [Recorders took a restore's leap for lost segments](bugs/restores/recorders-walk-the-leap.md)
- [The recordings of a channel whose creation was lost could not be erased](bugs/restores/recordings-of-a-lost-creation.md)
- [A redo that forgets nothing](bugs/restores/redo-forgets.md) *(replaced)*
- [A redo gave one customer's money to another of the same name](bugs/restores/redo-funds-a-namesake.md) *(replaced)*
- [A second redo hid a short withdrawal](bugs/restores/redo-hides-short.md) *(replaced)*
- [A change log that was found late undid later changes](bugs/restores/redo-late-file-out-of-order.md) *(replaced)*
- [A repeated redo deleted a new channel](bugs/restores/redo-repeat-deletes-channel.md) *(replaced)*
- [After a recovery from two empty folders, `redo` refused every log](bugs/restores/redo-stuck-after-two-empty-disks.md) *(replaced)*
- [What a redo had made was in no new change log](bugs/restores/redone-changes-not-logged.md) *(replaced)*
- [The change log was not where staff would look for it](bugs/restores/relative-change-log.md)
- [A release went ahead after a redo that had failed](bugs/restores/release-without-redo.md) *(replaced)*
- [`redo --reopen` took one withdrawal twice](bugs/restores/reopen-takes-withdrawal-twice.md) *(replaced)*
- [A replaced key came back when three branches met](bugs/restores/replaced-key-comes-back-across-branches.md)
- [The guide to replacing a node threw its change log away](bugs/restores/replaced-node-takes-change-log.md) *(replaced)*
- [A node that kept restarting erased its archive](bugs/restores/restarts-erase-backups.md)
- [A restore dropped what it listed as carried over](bugs/restores/restore-drops-what-it-carried.md)
- [A restored ledger forfeited a bond that staff had given back](bugs/restores/restore-forfeits-overturned-bond.md)
- [A restore let a convicted cheat back in](bugs/restores/restore-forgets-bans.md) *(replaced)*
- [After a whole restore, a recorded SRT connection went on air](bugs/restores/restore-forgets-sessions.md)
- [A restore lost open disputes and convictions' evidence](bugs/restores/restore-loses-evidence.md)
- [A restore lost the history of broadcasts](bugs/restores/restore-loses-the-history-of-broadcasts.md)
- [A restore lost the events that were waiting](bugs/restores/restore-loses-waiting-events.md)
- [A restore past a hole destroyed the outage's kept sources](bugs/restores/restore-past-a-hole-destroys-kept-sources.md)
- [A restore put back engines, caps and settings in silence](bugs/restores/restore-reverts-engines-and-caps.md) *(replaced)*
- [After a restore, a cheat's payers got no refund](bugs/restores/restore-shrinks-refund.md) *(replaced)*
- [A node that missed a restore joined it, and the ledger split](bugs/restores/restore-splits-ledger.md)
- [Last time's restored backup started a ledger that was not paused](bugs/restores/restored-backup-loaded-again.md) *(replaced)*
- [Retention erased video before the release](bugs/restores/retention-erases-before-release.md)
- [A retired worker came back after a hole](bugs/restores/retired-worker-comes-back.md)
- [After an upgrade was tried twice, no change was logged](bugs/restores/rollback-silences-change-log.md) *(replaced)*
- [A redo made the changes of an upgrade that staff had gone back from](bugs/restores/rollback-then-restore.md) *(replaced)*
- [Gateways, workers and consoles kept what a restored ledger had forgotten](bugs/restores/running-through-a-restore.md)
- [A hung change log on the leader stopped the network](bugs/restores/second-disk-stops-network.md)
- [A second load started unpaused if a new machine led](bugs/restores/second-load-on-new-machines.md) *(replaced)*
- [A second restore erased a living channel's recordings](bugs/restores/second-restore-erases-recordings.md)
- [A second restore brought back changes from before the first](bugs/restores/second-restore-replays-old-changes.md) *(replaced)*
- [After a restore, workers knew the draws of a cut-off cell's tickets](bugs/restores/seeds-known-to-a-cell-that-the-backup-lacks.md)
- [A woken gateway listed uploads a second time](bugs/restores/stale-uploads-reopen.md)
- [After a redo, an operator's statement calls its prizes luck](bugs/restores/statement-after-redo.md) *(replaced)*
- [After a restore was undone, a redo passed over all that followed](bugs/restores/undone-restore-voids-later-changes.md) *(replaced)*
- [An upload that is retried across a restore is listed again](bugs/restores/upload-retried-across-a-restore.md) *(replaced)*
- [Usage past a hole was lost](bugs/restores/usage-past-a-hole.md) *(replaced in part)*
- [A restore dropped a verdict on a worker that had joined since the backup](bugs/restores/verdict-dropped-in-restore.md)
- [A restore dropped a verdict on an engine that was approved since the backup](bugs/restores/verdict-dropped-on-a-new-engine.md)
- [A verdict after a restore did not reach a lost channel's recordings](bugs/restores/verdict-misses-a-lost-channels-recordings.md)
- [A ticket that had been voided could win after a restore](bugs/restores/void-ticket-wins-after-restore.md) *(replaced)*
- [Withdrawals that waited through an upgrade lost their ids](bugs/restores/waiting-withdrawals-lose-ids.md)
- [After a way back, a redo made nothing and found no problem](bugs/restores/way-back-forgets.md)
- [A win was paid out twice](bugs/restores/win-paid-twice.md) *(replaced)*
- [A restore listed nothing of workers that enrolled or left](bugs/restores/workers-that-enrolled-or-left-were-in-no-list.md)
- [One wrong clock at a restore made a later restore drop changes](bugs/restores/wrong-clock-at-restore.md) *(replaced)*

### Restreams

- [A restream dropped a backlog, and said nothing](bugs/restreams/backlog-is-dropped.md)
- [A gateway that was cut off kept its restream from the next, and announced it as idle](bugs/restreams/cut-off-holder.md)
- [A restream put its key in the query of the server's URL](bugs/restreams/key-in-the-query.md)
- [A restream repeated a GOP at a discontinuity, and looped one while the picture was still](bugs/restreams/pictures-come-twice.md)
- [An RTMP service's chunk size took 10 MB for each try](bugs/restreams/rtmp-chunk-size-takes-megabytes.md)
- [RTMP restreams failed for an SPS that is cut short, and their timestamps went to zero at a slate](bugs/restreams/rtmp-headers.md)
- [An SRT restream lost its end to the receiver's latency](bugs/restreams/srt-end-is-cut.md)
- [An SRT restream on a slow link stayed live, and flooded it](bugs/restreams/srt-floods-a-slow-link.md)
- [The new SRT sender hung up on a path that only reordered](bugs/restreams/srt-hangs-up-on-reordering.md)
- [An SRT receiver's packet size took gigabytes](bugs/restreams/srt-packet-size-takes-gigabytes.md)
- [An SRT receiver's data filled a gateway](bugs/restreams/srt-receivers-data-fills-a-gateway.md)
- [An SRT receiver's reply ended one gateway after another](bugs/restreams/srt-reply-crashes-gateways.md)

### Scheduling

- [A sender's word on its chunks could have workers blamed](bugs/scheduling/chunk-time-blames-workers.md)
- [A gateway that was paused for 4 s ejected its workers](bugs/scheduling/gateway-pause-ejects-workers.md)
- [Hedges fed the backlog of a fleet that barely fitted](bugs/scheduling/hedges-fed-a-backlog.md)
- [A segment that ended late was listed with one of the four renditions that were paid for](bugs/scheduling/last-call-splits-a-ladder.md)
- [A gateway whose peers were absent listed with one copy](bugs/scheduling/lone-gateway-lists-one-copy.md)
- [Thirty gateways went on believing one worker's boast](bugs/scheduling/many-gateways-believe-a-boast.md)
- [In a trimmed fleet, a withholder that stated a tiny capacity was never hedged](bugs/scheduling/modest-withholder-is-never-hedged.md)
- [Retired and banned keys made a small fleet look large](bugs/scheduling/retired-keys-starve-gateways.md)
- [A worker that had been starved stayed capped for half a minute](bugs/scheduling/starved-worker-stays-capped.md)
- [A job that two workers withheld went to no third](bugs/scheduling/two-withholders-strand-a-job.md)

### Staff

- [Four alerts could miss their trouble](bugs/staff/alerts-that-never-fire.md)
- [A call that had timed out was made after its repeat](bugs/staff/api-call-lands-after-its-repeat.md)
- [Five odd inputs got the wrong answer from the API](bugs/staff/api-odd-input.md)
- [An API token was not judged again after a wait](bugs/staff/api-token-outlives-its-revocation-in-a-wait.md)
- [Deleted channels counted for ever, and idle ones lay outside `memory_mb`](bugs/staff/channels-are-kept-for-ever.md)
- [The chart dropped common settings, and mangled a tag of digits](bugs/staff/chart-drops-common-settings.md)
- [A console answered for up to 4 s after its key was revoked](bugs/staff/console-answers-after-its-revocation.md)
- [The console's false sentences](bugs/staff/console-false-sentences.md)
- [The console lacked releases and a search by state](bugs/staff/console-lacks-what-the-manual-promises.md)
- [Without a quorum, the console said that there were no recorders](bugs/staff/console-lists-no-recorders-in-an-outage.md)
- [The console named the wrong account as running dry](bugs/staff/console-prices-by-a-guess.md)
- [The console resumed a channel for a moderator who meant to suspend it](bugs/staff/console-resumes-for-a-suspension.md)
- [A customer that kept changing its channel kept staff from suspending it](bugs/staff/customer-holds-off-suspension.md)
- [A customer's changes of restreams and defaults were not paced](bugs/staff/customers-calls-are-not-paced.md)
- [A gateway that is cut off from the ledger goes on answering a revoked key](bugs/staff/cut-off-gateway-misses-a-revocation.md)
- [A revocation for ever ended the API](bugs/staff/date-past-9999-ends-the-api.md)
- [The console showed a dead cell as live, and its alerts ignored cells](bugs/staff/dead-cell-is-shown-as-live.md)
- [On a busy machine, `tombola dev` killed a ledger node as it stopped](bugs/staff/dev-kills-its-ledger.md)
- [`tombola dev` overwrote a real network's admin key](bugs/staff/dev-overwrites-admin-key.md)
- [A gateway hung up on encoders, and the console then blamed them](bugs/staff/dropped-encoder-blamed.md)
- [A config file with an empty section started a node on its defaults](bugs/staff/empty-config-sections-start.md)
- [An empty `gateway.http` listened on every interface](bugs/staff/empty-http-listens-everywhere.md)
- [A field that is given twice skips the API's validation](bugs/staff/field-given-twice-skips-validation.md)
- [A fresh gateway had no metric for refusals](bugs/staff/first-refusal-has-no-metric.md)
- [A frozen gateway made ingest processes look dead](bugs/staff/frozen-gateway-hides-ingest-processes.md)
- [`funds.empty` came twice within seconds](bugs/staff/funds-event-twice.md)
- [Gaps made no event, and other events died with a gateway](bugs/staff/gap-without-event.md)
- [A channel was `gateway lost` for another gateway's death](bugs/staff/gateway-lost-for-anothers-death.md)
- [A gateway's pause was put down to its encoders](bugs/staff/gateway-pause-blamed-on-encoders.md)
- [A follower with a hung disk fired no alert](bugs/staff/hung-follower-fires-no-alert.md)
- [An id from a Windows file funded an invoice again](bugs/staff/id-from-a-windows-file-funds-again.md)
- [An idle worker blamed its own link for the ledger's outage](bugs/staff/idle-worker-blames-its-link.md)
- [A dead ingest process was blamed on the customer's encoder](bugs/staff/ingest-failure-blamed-on-encoders.md)
- [An ingest process's pause was blamed on the ledger](bugs/staff/ingest-pause-blamed-on-the-ledger.md)
- [A customer's changes of signing keys were not paced](bugs/staff/key-changes-are-not-paced.md)
- ["Lasts" counted money that was spent](bugs/staff/lasts-counts-spent-escrow.md)
- [Leads from the tests of clients](bugs/staff/leads-in-clients.md)
- [Long runs of gaps held up other channels' gap events](bugs/staff/leaps-starve-gap-events.md)
- [A pause of the ledger was put down to workers](bugs/staff/ledger-wait-booked-as-compute.md)
- [An account's limits missed the channels that staff created](bugs/staff/limits-miss-staffs-channels.md)
- [In an outage of the ledger, a customer's list got 429](bugs/staff/list-gets-429-in-an-outage.md)
- [A long outage dropped gap events, though the webhook was healthy](bugs/staff/long-outage-drops-gap-events.md)
- [`network keys` forgot admins at a restart](bugs/staff/network-keys-forgets-admins.md)
- [A null account made a token for every account](bugs/staff/null-makes-a-token-for-everyone.md)
- [A node on an old disk gave private video to a revoked key](bugs/staff/old-disk-gives-video-to-a-revoked-key.md)
- [A deleted name escaped staff's limits](bugs/staff/old-name-escapes-limits.md)
- [A playback token from before the upgrade outlived its admin](bugs/staff/old-playback-token-outlives-its-admin.md)
- [A forgotten account's token reached the next account of that name](bugs/staff/old-token-reaches-new-account.md) *(replaced in part)*
- [One customer's lists stalled the API for staff](bugs/staff/one-customer-stalls-api.md)
- [One machine's clock dated webhooks, and expired the API's tokens](bugs/staff/one-machines-clock-dates-webhooks-and-api-tokens.md)
- [Containers, IPv6, load balancers and private certificates each broke something](bugs/staff/ordinary-set-ups-fail.md)
- [A token that was made during its maker's revocation kept its name](bugs/staff/orphaned-token-holds-its-name.md)
- [An outage's gaps raised no alert, and a ledger that was all down did not page](bugs/staff/outages-raise-no-alert.md)
- [An owner could have a suspension and its usage forgotten](bugs/staff/owner-has-a-channel-forgotten.md)
- [Uploads of slate pictures could fill the API](bugs/staff/pictures-fill-the-api.md)
- [Edits that a node sent on to the leader used up their owner's allowance](bugs/staff/refused-edits-use-allowance.md)
- [A channel went off air with `replaced` as its last event](bugs/staff/replaced-is-last-word.md)
- [A channel's recordings get 404 just after its resumption has returned](bugs/staff/resumed-channel-gets-404.md)
- [A deletion that is tried again says 404 while the channel is still served](bugs/staff/retried-deletion-says-gone-too-soon.md)
- [One channel's `Retry-After` or 410 silenced every gateway](bugs/staff/retry-after-holds-all.md)
- [A console and an API outlived their admin key](bugs/staff/revoked-admin-key-goes-on-serving.md)
- [A revoked admin key made money after the ledger restarted](bugs/staff/revoked-admin-makes-money.md)
- [A revoked gateway's proofs verify](bugs/staff/revoked-gateways-proofs.md) *(replaced)*
- [A broadcast could list video and make no event](bugs/staff/short-broadcast-without-events.md)
- [The network's state improved a minute into a gateway's outage](bugs/staff/state-improves-in-an-outage.md)
- [Without the ledger, `worker status` said that it had earned 0](bugs/staff/status-says-earned-0.md)
- [A node that was stopped as it started never left](bugs/staff/stopped-at-start-never-leaves.md)
- [A mistyped upload URL showed the stream key in health and logs](bugs/staff/stream-key-in-health.md)
- [A suspension in an outage was dated by the outage's end](bugs/staff/suspension-in-an-outage-is-dated-late.md)
- [A node with a token from before its cell never started](bugs/staff/token-from-before-a-cell.md)
- [An upgrade did not carry a channel's caps over to its account](bugs/staff/upgrade-drops-caps.md)
- [A gateway that wakes gives video to a key that was revoked meanwhile](bugs/staff/waking-gateway-gives-video-to-a-revoked-key.md)
- [One refused event left an alert firing](bugs/staff/webhook-failing-sticks.md)
- [One silent connection to the auth webhook refused every broadcast](bugs/staff/webhook-https-dead-connection.md)
- [One refused event held up a quarter of all channels' events](bugs/staff/webhook-one-event-blocks-all.md)
- [A webhook that was turned on missed the channels on air](bugs/staff/webhook-turned-on.md)
- [Three things that a revocation does not reach](bugs/staff/what-a-revocation-does-not-reach.md)

### Tests and docs

- [A broken build passed the audit by chance](bugs/tests-and-docs/a-broken-build-passed-by-chance.md)
- [A test's gateway drew no worker](bugs/tests-and-docs/a-gateway-drew-no-worker.md)
- [A test's sure win was a draw](bugs/tests-and-docs/a-sure-win-was-a-draw.md)
- [A test's verdict was against the referee](bugs/tests-and-docs/a-verdict-against-the-referee.md)
- [The audit called a book unbacked that still waited in its cell's queue](bugs/tests-and-docs/audit-calls-a-queued-book-unbacked.md)
- [The audit did not know arrears](bugs/tests-and-docs/audit-does-not-know-arrears.md)
- [The audit failed a ban that had held, because the ledger was starved](bugs/tests-and-docs/audit-fails-a-ban-on-a-starved-ledger.md)
- [Tests of browsers and restreams that failed by chance](bugs/tests-and-docs/browser-tests-on-too-few-cores.md)
- [Chance that was built into tests of workers and money](bugs/tests-and-docs/chance-built-into-tests.md)
- [A test of takeovers froze its gateway too soon](bugs/tests-and-docs/check-reached-the-engine-first.md)
- [The documents disagreed in thirteen places](bugs/tests-and-docs/documents-disagreed.md)
- [Tests that had been eased after they failed](bugs/tests-and-docs/eased-tests.md)
- [The lab closed a far worker's link ahead of its last results](bugs/tests-and-docs/far-link-closed-early.md)
- [A broadcast's format was refined after a test had noted it](bugs/tests-and-docs/format-refined-after-the-end.md)
- [The audit took the pay for a handed-in result for a ticket with no result](bugs/tests-and-docs/handed-in-result-not-recorded.md)
- [The test of a publisher that hangs up failed once](bugs/tests-and-docs/hang-up-test-failed-once.md)
- [The lab's firewall dropped new connections, and the run was called sound](bugs/tests-and-docs/lab-firewall-fills.md)
- [The probe of a player's motion saw a stop that never happened](bugs/tests-and-docs/motion-probe-sees-a-false-stop.md)
- [A test's outage began before its gateways knew the channel](bugs/tests-and-docs/outage-began-before-gateways-knew-the-channel.md)
- [The audit took a quick ban for an interrupted check](bugs/tests-and-docs/quick-ban-looks-like-an-interrupted-check.md)
- [A test of bans sometimes had nobody to ban](bugs/tests-and-docs/referees-cut-caught-nobody.md)
- [Tests of released data raced the cell's first grant](bugs/tests-and-docs/released-data-gained-standby-money.md)
- [The lab's report called listed segments gaps](bugs/tests-and-docs/report-calls-unseen-segments-gaps.md)
- [The lab's report counts a late void as pay](bugs/tests-and-docs/report-misses-a-late-void.md)
- [The search for an order tries draws too soon](bugs/tests-and-docs/search-tries-draws-too-soon.md)
- [A second guard hid a planted fault](bugs/tests-and-docs/second-guard-hides-a-planted-fault.md)
- [A takedown's wait was outlasted by elections](bugs/tests-and-docs/takedown-outlasted-by-elections.md)
- [Tests that a stall of the host could fail](bugs/tests-and-docs/tests-that-a-stall-failed.md)
- [Five tests failed by chance](bugs/tests-and-docs/tests-that-failed-by-chance.md)
- [Three things that were seen once, and need no fix](bugs/tests-and-docs/three-leads-that-were-no-bugs.md)

### Timestamps

- [Audio that the PMT listed under another id was silent](bugs/timestamps/audio-under-another-id.md)
- [Video that joins late and steps back at once lost pictures to chunks](bugs/timestamps/chunks-lose-pictures.md)
- [One dropped frame replaced `source` for 8 s](bugs/timestamps/dropped-frame-replaces-source.md)
- ["An RTMP encoder is not told that its clock is too fast" did not repeat](bugs/timestamps/fast-clock-not-told.md)
- [A held picture repeated its captions](bugs/timestamps/held-picture-repeats-captions.md)
- [A jump of the clock was judged before its measure had come](bugs/timestamps/jump-is-judged-too-soon.md) *(replaced)*
- [A jump of the clock in or near a pause lost frames](bugs/timestamps/jumps-in-pauses.md)
- [A track's first long lateness loses its frames](bugs/timestamps/late-track-loses-frames.md) *(replaced)*
- [A leap at a B-frame lost the rest of its GOP](bugs/timestamps/leap-among-b-frames.md)
- [Negative composition offsets lost and bunched pictures](bugs/timestamps/negative-offsets.md)
- [A picture turned back after its third keyframe](bugs/timestamps/orientation-lapses.md)
- [A parameter set was lost with the frame that brought it](bugs/timestamps/parameter-set-lost-with-its-frame.md)
- [Three faults of timestamps, and how common their kinds were](bugs/timestamps/pictures-shown-before-their-b-frames.md)
- [Two pictures of a segment got one decoding time](bugs/timestamps/repeated-decoding-time.md)
- [Frames were lost or misplaced when their rate rose](bugs/timestamps/rising-rate-loses-frames.md)
- [Sound at a new sample rate was restamped at the old one](bugs/timestamps/sample-rate-taken-for-a-stray.md)
- [A second audio track replaced the first](bugs/timestamps/second-audio-track-replaces-first.md)
- [An upload's last slide took the time of the motion after it](bugs/timestamps/slide-takes-the-next-uploads-time.md)
- [Slow video with B-frames was taken for a jump of the clock](bugs/timestamps/slides-taken-for-jumps.md) *(replaced in part)*
- [An upload of one picture a second was cut in the wrong place](bugs/timestamps/slow-upload-repeats-pictures.md)
- [Sound stayed 0.5 to 3 s out of sync](bugs/timestamps/sound-stays-out-of-sync.md) *(replaced in part)*
- [Sound that took back its own hole was lost past the next keyframe](bugs/timestamps/sound-takes-back-its-hole.md)
- [Slides with sound got a discontinuity each, by RTMP](bugs/timestamps/stall-before-each-slide.md)
- [Timestamps that stood still through a whole upload bunched its pictures](bugs/timestamps/still-timestamps-through-an-upload.md)
- [Timestamps that repair cannot tell from others](bugs/timestamps/streams-that-look-like-others.md)
- [Five tries at a step back that a pause hides](bugs/timestamps/tries-at-hidden-steps.md)
- [Uploaded slides were shown late, or got a discontinuity](bugs/timestamps/uneven-slides-moved.md)
- [A stray timestamp at an upload's end lost seconds of the stream](bugs/timestamps/upload-ends-in-stray.md)
- [An upload's end filled time that its next file needed](bugs/timestamps/upload-fills-time-too-soon.md)
- [Uploads whose sound was sent ahead lost pictures](bugs/timestamps/upload-sound-ahead.md)

### Uploads

- [A backlog of retries made gaps of the live files behind it](bugs/uploads/backlog-blacks-out-live-files.md)
- [The rest of a last file that broke off got no gap](bugs/uploads/broken-last-file-gets-no-gap.md)
- [After a restore, the only uploader's closing playlist got 409](bugs/uploads/closing-playlist-refused-after-a-restore.md)
- [A gateway that was cut off held an upload until it was too late to send elsewhere](bugs/uploads/cut-off-gateway-holds-upload.md)
- [An uploader that was ended went on, and threw its successor off](bugs/uploads/ended-uploader-goes-on.md)
- [An ended uploader came back by a late retry](bugs/uploads/ended-uploader-returns-by-a-late-retry.md)
- [An ended uploader's files were kept as its successor's](bugs/uploads/ended-uploader-taken-for-its-successor.md)
- [A film that was uploaded faster than real time lost files](bugs/uploads/fast-uploader-runs-out-of-patience.md)
- [When a fault outlasted a lap of wrapped numbers, files were listed twice or out of order](bugs/uploads/fault-outlasts-a-lap.md) *(replaced)*
- [A file was not kept, because another sender went on air after it had come](bugs/uploads/file-dropped-for-a-later-sender.md)
- [With reset timestamps, a file that is lost at a wrap gets no gap](bugs/uploads/file-lost-at-a-wrap-gets-no-gap.md) *(replaced)*
- [In an outage, uploads die with their gateway](bugs/uploads/files-die-with-their-gateway.md)
- [An upload that became a gap was listed behind it](bugs/uploads/gap-listed-later.md)
- [With no workers, an upload's gap waited for one owner after another](bugs/uploads/gaps-wait-for-owner-after-owner.md)
- [Uploads at a gateway with no peers got their gaps up to 12 s after ingest](bugs/uploads/gateway-without-peers-makes-late-gaps.md)
- [After a long pause of all gateways, a wrapping uploader's gaps are out by whole laps](bugs/uploads/held-laps-are-miscounted.md) *(replaced)*
- [Uploads that a gateway held were dropped, or had their gaps late](bugs/uploads/held-uploads.md)
- [Viewers took uploaders by HTTPS off the air](bugs/uploads/https-buries-uploader.md)
- [An upload by HTTPS was redirected to plain HTTP](bugs/uploads/https-upload-sent-to-http.md)
- [A last file that its closing playlist had made a gap was listed after that gap](bugs/uploads/last-file-listed-after-its-gap.md)
- [A late retry of a file from after an `end` was kept](bugs/uploads/late-retry-outlives-an-end.md)
- [An upload that was retried in its own cell was both listed and kept](bugs/uploads/listed-and-kept-across-cells.md)
- [A lone uploader got 409 after a pause of the ledger](bugs/uploads/lone-uploader-fenced.md)
- [An uploader was taken for a rival of its own](bugs/uploads/lone-uploader-is-its-own-rival.md)
- [Uploads that were lost on their way got no gap](bugs/uploads/lost-files-get-no-gap.md)
- [With reset timestamps, some lost uploads got no gap](bugs/uploads/lost-files-with-reset-timestamps.md)
- [With reset timestamps, a lost second file gets no gap](bugs/uploads/lost-second-file-gets-no-gap.md)
- [Faults around a lost file](bugs/uploads/lost-short-files.md)
- [A running upload was put to the auth webhook again, and refused](bugs/uploads/moved-upload-is-put-to-the-webhook.md)
- [Files that were named by the clock were lost at each new minute](bugs/uploads/names-by-the-clock.md)
- [A waiting upload cut the one before it short](bugs/uploads/next-file-cuts-streamed-one-short.md)
- [Uploads were not kept at a gateway that had missed a `resume`](bugs/uploads/not-kept-under-a-lifted-suspension.md)
- [After an outage that was longer than the ledger had run, last files got no gaps](bugs/uploads/outage-longer-than-the-ledgers-life.md)
- [A file that had been passed over was listed out of order](bugs/uploads/passed-file-comes-round-again.md)
- [An upload that is passed to another cell loses its age](bugs/uploads/passed-upload-loses-its-age.md)
- [A punctual upload was told that it had not come in its turn](bugs/uploads/punctual-file-is-blamed.md)
- [Uploads that were refused for funds became gaps long afterwards](bugs/uploads/refused-files-become-late-gaps.md)
- [A refused uploader closed the first one's playlist](bugs/uploads/refused-uploader-ends-broadcast.md)
- [Uploads that were refused before they were cut were not kept](bugs/uploads/refused-uploads-are-not-kept.md)
- [When a file's owner failed in mid-file, the rest was neither listed nor a gap](bugs/uploads/rest-of-a-file-vanishes.md)
- [A film that was replaced early is taken for retries when it is sent again](bugs/uploads/restarted-film-taken-for-retries.md) *(replaced)*
- [An upload that waited for the one before it was listed after its 6 s](bugs/uploads/retried-upload-is-new.md) *(replaced in part)*
- [A retry got 200, with none of its renditions](bugs/uploads/retry-gets-no-renditions.md)
- [Files of 1.2 s that were named by a clock got a gap every 6 s](bugs/uploads/short-clock-named-files-get-false-gaps.md)
- [An uploader of short files stayed off the air after a silence](bugs/uploads/short-files-stay-off-air.md)
- [One slow upload turned the backlog behind it into gaps](bugs/uploads/slow-upload-makes-gaps.md)
- [A channel's only uploader was refused as its own rival](bugs/uploads/sole-uploader-is-its-own-rival.md)
- [A woken gateway listed old uploads after new ones](bugs/uploads/stale-uploads.md)
- [A lap's first file overtook the last of the lap before](bugs/uploads/streamed-wrap-overtakes.md)
- [An upload that becomes a gap before it is cut is not kept](bugs/uploads/uncut-upload-is-not-kept.md)
- [An upload that waited behind a late one was listed after its 6 s](bugs/uploads/upload-behind-a-late-one.md)
- [A drain cut an upload short, and its retry got 200](bugs/uploads/upload-drain-false-200.md)
- [An uploaded `EXT-X-ENDLIST` got 200 and ended nothing](bugs/uploads/upload-endlist-ignored.md)
- [What became of an upload](bugs/uploads/upload-fates.md) *(replaced)*
- [A replaced uploader took the channel back](bugs/uploads/upload-fenced-takes-back.md)
- [Frames of an upload that got 200 were never listed](bugs/uploads/upload-remainder-lost.md)
- [A replaced uploader took the channel back](bugs/uploads/upload-replaced-comes-back.md)
- [An uploader that restarted after a move lost its first files](bugs/uploads/upload-restart-after-a-move.md)
- [A restarted uploader's files got 200 or 410, and were not listed](bugs/uploads/upload-restart-loses-files.md)
- [A restarted uploader's files got 200 and were not shown](bugs/uploads/upload-restart-taken-for-retry.md)
- [The retry of a half-listed upload got 200](bugs/uploads/upload-retry-false-200.md)
- [A retry after 35 s was listed and billed twice](bugs/uploads/upload-retry-forgotten.md)
- [A retry said `listed` of an upload that was `partial`](bugs/uploads/upload-retry-outcome.md)
- [A refused upload was refused again after its cause had gone](bugs/uploads/upload-retry-stale-refusal.md)
- [A dead encoder's uploads took the channel from the live one](bugs/uploads/upload-stale-takes-channel.md)
- [One stalled upload turned the next twelve into gaps](bugs/uploads/upload-stalled-blocks-rest.md)
- [The retry of a listed upload was refused where it had failed](bugs/uploads/upload-streamed-retry-refused.md)
- [Uploads vanished, or had late gaps, after the ledger was back](bugs/uploads/uploads-after-an-outage.md)
- [Uploads that took turns at gateways were lost in a short pause of the ledger](bugs/uploads/uploads-at-several-gateways.md) *(replaced)*
- [With a hanging auth webhook, each upload waited longer than the last](bugs/uploads/uploads-queue-behind-a-hanging-webhook.md)
- [Whose an upload is](bugs/uploads/whose-upload.md) *(replaced)*
- [A file that was passed to a gateway just after its pause became a gap at once](bugs/uploads/woken-gateway-backdates-a-passed-file.md)
- [A file that is passed to a gateway which has just woken is a gap too early](bugs/uploads/woken-gateway-makes-an-early-gap.md)
- [An uploader whose numbers wrap loses files](bugs/uploads/wrapped-numbers-lose-files.md) *(replaced)*
- [An uploader whose numbers wrap is replaced by itself](bugs/uploads/wrapped-numbers-restart.md) *(replaced)*

### Viewers

- [A gateway that had missed a move said 404 for the live channel](bugs/viewers/404-for-a-channel-that-has-moved.md)
- [A gateway said 404 for a live channel of another cell](bugs/viewers/404-for-another-cells-channel.md)
- [A segment's 412 could be cached for a day](bugs/viewers/412-is-kept-for-a-day.md)
- [A new channel's token opened a deleted channel's private video](bugs/viewers/a-namesakes-token.md)
- ["Back to live" led only to the recording's end, if it was pressed at once](bugs/viewers/back-to-live-too-soon.md)
- [An encoder's breaks were lost, split, cut short or never ended](bugs/viewers/breaks-are-lost-split-or-never-end.md)
- [Most of a burst of revocations on one channel got 503](bugs/viewers/burst-of-revocations-gets-503.md)
- [A cached 503 lost its headers](bugs/viewers/cache-503-without-cors.md)
- [One client's odd URL was served to every viewer](bugs/viewers/cache-key-poisoning.md)
- [Chromium's own player died when it changed to the source](bugs/viewers/chromium-dies-at-the-source.md)
- [Chromium's own player died if the encoder dropped as it started](bugs/viewers/chromium-dies-if-the-encoder-drops-early.md)
- [Chromium's own player died where the source stood in for a rung](bugs/viewers/chromium-dies-where-the-source-stands-in.md)
- [Chromium's own player froze at a reconnect near a recording's end](bugs/viewers/chromium-freezes-near-a-recordings-end.md)
- [Chromium's playlists lowered their discontinuity sequence](bugs/viewers/chromiums-discontinuity-sequence-fell.md)
- [`viewers` fell to zero when a gateway died](bugs/viewers/count-falls-to-zero-when-a-gateway-dies.md)
- [A cut-off gateway said 404 for video that existed](bugs/viewers/cut-off-gateway-says-404.md)
- [Dates can stay up to a second off](bugs/viewers/dates-are-a-second-off.md)
- [A deleted channel was still served](bugs/viewers/deleted-channel-is-still-served.md)
- [The cut-off gateways of an emptied cell served a deleted channel](bugs/viewers/emptied-cells-gateways-serve-a-deleted-channel.md)
- [A fetch asked every other gateway before a holder that had been silent for 200 ms](bugs/viewers/fetch-searches-before-its-last-holder.md)
- [Listed segments got 503 while starved gateways restarted](bugs/viewers/fetches-fail-in-a-starved-restart.md)
- [Fetches timed out at a gateway that had lost half of its CPU](bugs/viewers/fetches-time-out-in-a-squeeze.md)
- [Any site could frame a channel whose origins a gateway could not learn](bugs/viewers/frame-open-when-origins-are-unknown.md)
- [Behind the shipped cache, a frozen gateway stalled viewers for 7 s](bugs/viewers/frozen-gateway-behind-the-cache.md)
- [A gateway that slept through a deletion serves the channel in the next outage](bugs/viewers/gateway-that-slept-through-a-deletion.md) *(replaced)*
- [Go live falls a segment short](bugs/viewers/go-live-falls-a-segment-short.md)
- [The last living gateway refuses public video in an outage](bugs/viewers/last-gateway-refuses-in-an-outage.md) *(replaced)*
- [A segment's last part was declared too short](bugs/viewers/last-part-declared-short.md)
- [Players stalled when a zone was lost](bugs/viewers/lost-zone-stalls-players.md)
- [Each metadata item turned our player's picture black twice](bugs/viewers/metadata-empties-the-player.md)
- [The shipped nginx ended viewers in an outage if one gateway was down](bugs/viewers/nginx-ends-viewers-in-an-outage.md)
- [The shipped nginx logged playback tokens](bugs/viewers/nginx-logs-a-token.md)
- [`PART-TARGET` changed on air, and parts were too short for it](bugs/viewers/part-target-changed-on-air.md)
- [Parts stayed off long after the ledger was back](bugs/viewers/parts-stay-off-after-an-outage.md)
- [The player called a run of gaps late, once its playlist had been empty](bugs/viewers/player-calls-gaps-late.md)
- [The player never said that a broadcast had ended, if it ended in a gap](bugs/viewers/player-ended-says-losing-video.md)
- [The player's false sentences](bugs/viewers/player-false-sentences.md)
- [The player froze when its chosen quality left the ladder](bugs/viewers/player-keeps-removed-quality.md)
- [Our player missed the edges of breaks, and misnamed what it showed](bugs/viewers/player-misses-breaks-and-misnames-states.md)
- [The player froze while a higher rendition was listed](bugs/viewers/player-only-steps-down.md)
- [The player paused itself for good](bugs/viewers/player-pauses-itself.md)
- [The link that pins the key dropped the token and the moment](bugs/viewers/player-pin-drops-the-token.md)
- [The player played old video again after an outage of the ledger](bugs/viewers/player-replays-after-outage.md)
- [A recording that failed to load was said to have ended](bugs/viewers/player-says-a-failed-recording-has-ended.md)
- [The player showed one segment's proof while it played others](bugs/viewers/player-shows-old-proof.md)
- [The player did not say that the connection was too slow](bugs/viewers/player-silent-on-a-slow-link.md)
- [Small faults of the player](bugs/viewers/player-small-faults-in-recordings.md)
- [On "Sound only", the player missed a broadcast without sound](bugs/viewers/player-sound-only-misses-a-broadcast.md)
- [Our player's picture stepped back a frame](bugs/viewers/player-steps-back-a-frame.md)
- [The player stopped at a proxy's refusal, though other gateways had the video](bugs/viewers/player-stops-at-a-4xx.md)
- [A viewer who had rewound was stranded in the recording](bugs/viewers/player-strands-a-rewound-viewer.md)
- [The player misled viewers who were behind live](bugs/viewers/player-strands-viewers-behind-live.md)
- [On a phone, a tap pressed a control that had faded](bugs/viewers/player-tap-presses-a-faded-control.md)
- [A post was lost when its segment lacked a rendition](bugs/viewers/post-is-lost-in-a-partial-listing.md)
- [A posted break was dropped beside the encoder's](bugs/viewers/posted-break-is-dropped-beside-the-encoders.md)
- [Posts passed over a backlog](bugs/viewers/posts-skip-reported-positions.md)
- [A channel that had just been made private was served without a token](bugs/viewers/private-channel-is-served-without-a-token.md)
- [A post that got 429 was listed](bugs/viewers/refused-post-is-listed.md)
- [A segment that had left the playlist died with one gateway](bugs/viewers/removed-segment-lost-with-gateway.md)
- [A viewer whose token had been renewed still got a 403](bugs/viewers/renewed-token-still-gets-a-403.md)
- [A repaired copy could land where no fetch looked](bugs/viewers/repaired-copy-out-of-reach.md)
- [A revoked viewer with a 64-bit id went on watching](bugs/viewers/revoked-64-bit-id-still-watches.md)
- [A revoked admin's playback token played on](bugs/viewers/revoked-admins-token-plays-on.md)
- [A revoked token got later parts through the cache](bugs/viewers/revoked-token-gets-later-parts.md)
- [Among many slow gateways, the search for a listing outlasted its viewer](bugs/viewers/search-outlasts-its-viewer.md)
- [Two kinds of segment stopped stock players](bugs/viewers/segments-that-stop-players.md)
- [Senders could not connect while viewers dialled faster than a gateway accepted](bugs/viewers/senders-cannot-connect-in-a-flood.md)
- [Shaka stopped when a low-latency playlist had no parts](bugs/viewers/shaka-stops-when-parts-end.md)
- [Silent video with one picture in a segment did not play](bugs/viewers/silent-slides-never-play.md)
- [Slow viewers of another cell's channel exhausted a gateway](bugs/viewers/slow-viewers-of-another-cell.md)
- [52 stalls a viewer-hour, against a target of 3](bugs/viewers/stalls-on-a-busy-host.md)
- [Chromium's own player died if it joined just after a late segment](bugs/viewers/stock-players-at-a-gap.md)
- [Stock players that still stop](bugs/viewers/stock-players-that-still-stop.md)
- [Takedowns waited ten minutes for gateways that had left](bugs/viewers/takedowns-wait-for-gateways-that-have-left.md)
- [A crowd over HTTPS shut every newcomer out](bugs/viewers/tls-crowd.md)
- [A playback token's claims were misread](bugs/viewers/token-claims-are-misread.md)
- [A gateway needed the ledger for a segment that it had not seen listed](bugs/viewers/unseen-segment-needs-the-ledger.md)
- [`verify` failed an honest channel after an upload's failover](bugs/viewers/verify-fails-after-an-uploads-failover.md)
- [Over HTTPS, `verify` failed a sound channel when its gateway paused](bugs/viewers/verify-https-pause.md)
- [`verify` passed forged live playlists](bugs/viewers/verify-passed-forged-live-playlists.md)
- [`verify` passed playlists that had lost a break's end, or all breaks and dates](bugs/viewers/verify-passes-dropped-breaks.md)
- [`tombola verify` passed a channel that played forged media](bugs/viewers/verify-passes-unsigned-media.md)
- [Viewers who waited for CPU took a gateway to twice its memory](bugs/viewers/waiting-viewers-pin-memory.md)
