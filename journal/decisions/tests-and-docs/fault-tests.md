# Fault tests on real processes

**The problem.** Each package passed its own fault tests, and the lab measures a whole network. Neither can stage one
exact race, such as a gateway that wakes 100 ms after a deadline, with finished renditions in its socket.

**The choice.** Ordinary Go tests in `e2e/`, each with a network of its own, and four parts that they share:

- a `broadcaster`, which keeps what it was told of each segment;
- a `viewer`, which fails on any playlist that shrinks or disagrees, and verifies all that is listed at every gateway;
- a `tap` on the tickets that reach workers, which are still processes that can be paused and killed;
- a `payroll`, which follows each listed output's ticket to its draw and its payment.

No test reads a metric. Workers that cheat or hold results back run inside the test's process.

## Bugs found

| Test | What a client saw | Cause | Fix |
|---|---|---|---|
| Any with a viewer that alternates | 404 for a playlist, and for a segment, that another gateway had just listed | A gateway's copy of the channels is up to 250 ms old, and a miss was taken as final | A miss reads the ledger first |
| A gateway wakes after 6.1 s | The next segment lacked renditions | Runs that the gateway had slept through counted against their workers, which were set aside | They count against nobody |
| The ban, on two cores | The test took 74 s, not 20, though that run was not traced | Each late run of one burst doubled a worker's time aside, so nine gave a minute. In the dispatcher's simulation, one slow moment set the whole fleet aside | Failures count only while the worker is in use |
| An encoder, and a ledger outage of 3.8 s | A gap, with seconds to spare | An unreachable playlist group was not among the errors that ingest retries | It is |
| A gateway that the sender never met is paused | A segment listed more than 6 s after ingest (P2) | Its age was taken on trust. The lab's audit found this first | The sender reads the gateway's clock first |

## Do the tests bite?

Each of these broken builds was made once with `-overlay`, and failed the test beside it.

| Broken build | Test |
|---|---|
| Bans may be an hour old | The ban on ten gateways (a job 15.8 s after the cheat turned) |
| Tickets overlap by one unit | A gateway killed 100 times |
| A paid book pays again | Two processes that share books |
| The gateway redeems nothing | A worker whose disk is lost |
| Lost copies are not replaced | Gateways killed in turn |
| A drain hands nothing on | Gateways drained in turn |
| The deadline is 7 s | A result just after 6 s; a gateway that wakes after 6.1 s |
| A disputed output is listed | No referee |
| A delivery after a failure is void | Workers that stall and restart |

The 15 s pause did not catch the 7 s deadline, which is why there is also a pause of 6.1 s.

## Does each fix have a test that fails without it?

Several tests were written after their fix, and had never been seen to fail. So each fix was taken out by hand, once, and its test run. Tests are in `e2e` unless a package is named.

| Fault | Taken out | Test | It failed with |
|---|---|---|---|
| An honest worker on another ffmpeg is convicted | An engine's ID leaves out its libraries | `engine`: IDFollowsWhatALibraryHoldsAndNotWhereItIs | `Should not be: "ffmpeg-4417…"` |
| | A gateway admits any build | VideoStaysOnAirWhileTheFleetMovesToAnotherBuild | `still waiting for worker-1 to log ["refused" …]` |
| | A job's copies may use two builds | `scheduler`: FleetMovesToAnotherEngineInAnyOrder | `outputs of two engines were compared`, 475 times |
| | That, and jobs name no build, and routing ignores builds | VideoStaysOnAirWhileTheFleetMovesToAnotherBuild | An honest worker was convicted at position 4 |
| | The ledger convicts on any build | `ledger`: AConvictionNeedsOneEngineThatWasApproved | The conviction was accepted: code 0, not 9 |
| | The bond is burnt at once | AnOverturnedWorkerWorksAndIsPaidAgain | 0 held, not 400,000 |
| | A convict's wins are not held | `money`: AnOverturnInTheLastRoundCostsTheWorkerNothing | 0 won, not 1,110 |
| | Gateways void a convict's results | GatewaysUseAWorkerAgainOnceItsConvictionIsOverturned | `its results were made void` |
| Earned tickets are voided | A cancel voids at once | `scheduler`: ResultThatCrossesItsCancelIsEarnedUntilItsRenditionIsListed | The ticket was void |
| | Every result that crosses a cancel is void | The scenario `one-way` | `BROKEN P8, an earned ticket is not void` |
| | A link that ends drops what had come | `transport`: WhatHadComeIsReadAfterTheLinkIsGivenUp | A read error, in the case `aborted` |
| | A result after the listing is always paid | `scheduler`: ResultsAfterListingArePaidOneForEveryTwentyOnTime | Paid with `19 on time` |
| | A pass can count again | `scheduler`: ProbationPassCountsOnce | 2 passes, not 1 |
| | A damaged source is not paid for | DamagedSourcesConvictNobody, PublisherThatEndsInBytesThatCannotBeReadPays | `the work on a damaged source was not paid for`; more was void than issued |
| Bans come late | A referee tells no gateway | `worker`: AVerdictReachesEveryGatewayWhileTheLedgerIsOutOfReach | The next frame was a result, not a verdict |
| | Gateways ignore verdicts | The scenario `referees-cut` | `found worker-7 wrong at 6.084s, and at 17.115s it was not banned` |
| | No timeout on unacknowledged data | `transport`: FrameSentIntoAPartitionDoesNotArriveAfterIt | The frame arrived, in the case `timed out` |
| | The gateway does not set that timeout | TaskSentIntoAPartitionDoesNotArriveAfterIt (new) | `the task came after its link was given up` |
| A gateway that is cut off keeps its encoders | It never sends them away | GatewayThatIsCutOffSendsItsEncodersAway | `an upload in flight` got a gap, and was not sent away |
| | Overdue positions are not declared | SegmentDoesNotWaitBehindOnesThatAreOverdue | `"6.059804988s" is not less than "5s"` |
| Audio can be replaced, and a resend is sampled afresh | Audio and container are not compared | `engine`: CheckLeavesAWorkerNothingButThePictures | `An error is expected but got nil`, for `audio cut at another byte` and others |
| | A resend is sampled as usual | ResentSegmentIsCheckedInFull | 0 checks, not 4 |
| | Any listing stands after a takeover | GatewayThatWasTakenOverListsNothingUnchecked | Listed by `gateway-1`, not `gateway-2` |
| | Leases never expire | `playlink`: ALeaseMakesItsGapThoughItsGatewayDies | The read for the gap failed after 30 s |
| | The group ignores a failed check | BytesThatFailedACheckAreNotListedThroughColluders | `720p was listed on the colluders' word` |
| Renditions are bought again | One group's outage is every channel's | OnePlaylistGroupOutOfReachTouchesOnlyItsChannels, before one node led every group | No outcome, not `listed` |
| | Abandoned jobs are not cancelled | GatewayThatIsCutOffCancelsItsJobs | `only the deadline ended them` |
| | A submission ends with its request | RenditionsAreBoughtOnceWhateverIsRetried | 8 first runs, not 4 |
| | A draw does not wait for voids | The scenario `slow` | 161 of 161 tickets with no result stood |
| A panic is swallowed | It is logged at debug level | APanicInANodesOwnStateEndsItsProcess | `still waiting for gateway-2 to stop` |
| One stream harms others | An engine's failure counts against its worker | AStreamThatFailsOnEveryWorkerHarmsNoOtherChannel | `the healthy channel lost 720p of position 0` |
| | "Full" is a whole failure | `scheduler`: FullThatIsReadLateIsNoWorseThanAnother | A score of 1, not 0.0625 |
| Memory has no bound | The budget refuses nothing | GreedyClientsLeaveMemoryBoundedAndOthersOnAir | 2,037 and 2,658 MB, against 320 |
| | A reload outlives its client | The same | 12,556 goroutines, against 5,000 |
| Uploads are answered early, or listed out of order | The answer does not wait for the playlist | AnUploadIsNotAnsweredWhileItWaitsBehindAnother | `200 came before the listing` |
| | A lower number is a restart | `ingest`: ARetryIsNeverListedAfterALaterUploadOrTwice | 200, not 410 |
| | The group ignores uploads | AnUploadThatIsRetriedAtAnotherGatewayIsListedOnce | A third entry after the retry of upload 1 |
| A player ends an SRT broadcast | A broadcast begins at the handshake | `ingest`: AKeyHolderThatSendsNoMediaLeavesTheBroadcastOnAir | 4 broadcasts, not 1, and the encoder was fenced |
| The audit forgives real faults | Any cancel within 2 s excuses | `audit`: ACancelExplainsOnlyAResultThatMayHaveFollowedItsListing | No rule was broken |
| | Any two deaths excuse | `audit`: TwoDeathsExplainOnlyTheLossOfWhatTheyHeld | The same |
| | Any cut excuses | `audit`: ACutExplainsOnlyWhatCrossedIt | The same |
| | Excused cases are not counted | `audit`: EveryForgivenCaseIsCountedUnderItsAllowance | 0 cases, not 1 |

Three gaps showed.

- No test had the gateway set its timeout on a worker's link. The transport's test sets its own.
- The fleet's move still passes if a job's copies may use two builds and nothing else is taken out. Routing prefers a build with a referee, so that fleet never mixes them. The scheduler's test covers it.
- The scenarios `one-way` and `narrow` pass if a cancel voids at once. The likely reason is that the receipt then names a void ticket and loses its link, which the cut or the full link excuses. The scheduler's test covers it.

## What else was tried or learned

- **Cutting one gateway off from the ledger alone.** The lab's packet filter needs root, and cuts everything. Other
  addresses in one gateway's network file would leak, because clients follow the leader's own address. So a relay stands
  in front of the ledger. It first found a connection's owner in `/proc`, but on a busy machine two cuts then took over
  2 s. Now `GODEBUG` changes the key exchanges that a gateway offers, and the relay reads the TLS hello.
- **A viewer can hide a lost copy,** because a gateway caches what it serves. During faults, the viewer fetches one
  rendition. The other three are first asked for at the end.
- **A wrong guess:** that one wrong byte in a frame usually decodes. From 1 to 2,048 in a frame's second half made 12
  gaps of 12. With the byte near the frame's end, 2 of 12 decode, and all workers agree on those.
- **Not explained.** The test of stalling workers failed once in three repeats at a load average near 200 on 32 cores:
  its first two segments lacked a rendition, while a 1 s test took 15 s. The test is unchanged.

## Limits

- Killed gateways get two seconds between deaths, in which the others replace their copies.
- After a restart of every gateway at once, what was listed cannot be fetched until it leaves the window.
- A playlist group is taken down with a majority of the ledger's nodes, so the money group is down too.
- The full disk is a limit on the size of a file. The ledger's own tests inject the error of a full one.

## A cluster that never started

`TestCallsOutliveAPausedOrKilledLeader` once timed out before its first call, with no leader. Its nodes' ports were found by listening and closing, on an
address that tests running beside it share, and their errors were discarded. A node whose port was taken would give exactly this, since three nodes start only together.
That is the likely cause, not a proven one. Each node now has a loopback address of its own, and its errors are shown.

## Checks from outside

Each was made from the documents alone, with clients and a checker of its own, while nodes were killed, paused, starved of CPU and given old or empty disks.

| Commit | Found |
|---|---|
| `fa10cc1` | Nothing in 13 runs, some on several machines with real power loss. [Earlier ones](../lab/audit.md) shaped the audit |
| `95c23f9` | **P2.** The upload that starts a broadcast was listed up to 9 s after its last byte, when the ledger was slow. Its 6 s began when it was cut, which waits for the start. They now begin at its last byte |
| `12ba818` | Nothing, in 8,700 segments, 101,556 playlist reads, 72,103 fetches and 1,325 payments under 142 faults. The checker caught all 14 faults planted in a copy of the record |

The last two were on one machine, so they did not try real power loss. Neither's load made a gateway shed channels. In the second, a paused worker died of a signal once, which was not explained.

## A task that slept through its ban

On a machine that also ran eleven emulated guests, `BanHoldsOnTenGatewaysThroughFaults` failed once: the paused gateway sent the cheat one job as it woke, 10.009 s after the cheat
had turned. The age of the bans was checked against the time at which the event began. Signing the ticket, encrypting, and often a wait for the writer's goroutine came after that.
It was not reproduced, so that this was the cause is an inference from the code.

Each task now carries an expiry down to the socket, where the clock is read just before each system call. The standard write deadline would not do: it rests on a timer, and a process that
wakes may run the writer first. An encrypted record cannot be taken out of a stream, so the link is closed. A window of about a microsecond remains, which only the
receiver could close, and the receiver is the cheat. The test was not changed.
