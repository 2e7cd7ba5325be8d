# A result after its listing: work, or a copy?

**Found by** a model-run test of the core, as what [the handing in of results](silent-worker-loses-pay.md) left.

**How it shows.** A result that arrives after its rendition is listed is paid only one time in 20, and the rest wait up to an hour for their worker to give more in time. Starved workers were up to 14% short when a run ended.

**What was cured.** Most such results should never have been made: their cancels were [waiting to be read](cancel-unread-behind-trailer.md). And a result that crosses its cancel before the listing now counts toward the 20, since it cannot be a copy.
With three starved workers, one run in two had ended 2.4% short before. With the first cure or both, one in four did, by 0.7%.

**What goes unpaid on starved workers.** That run was repeated 12 times on two shared cores, with a gateway that logged each task. Seven ended short, by 0.3 to 5.4%, which is 1 to 23 results.
In each, the shortfall was exactly the sum of the debts that still waited for their 20, so it is this bug and no other. Those results had come after their listings: either within 4 s of their cancels, or on a later link.
They come in bursts as the starvation ends, and the broadcasts end 10 s later, too soon to earn 20 for each.

**An attempt at the rest, which failed.** Each worker was allowed 32 late results in advance, to be worked off by later ones in time. The starved workers were then paid in full in 25 of 28 runs.
Two of the others were traced to a slip in the attempt itself, and the third had no log. But a worker that transcodes nothing, and returns what it fetches as a viewer, earned 1,731 for 13 copies, where it earns 0.
That is [a bug that was fixed](copy-of-listed-output-is-paid.md) come back. A key's bond is returned, so each new key would have the advance again, at each gateway.

**Why the rest stays.** Honest outputs are equal bit for bit, and a listed one is public. So only something that is made by the work, and is never published, could tell the two apart. These were tried on ffmpeg 5.1, or reasoned through:

| What a worker could show | Why not |
|---|---|
| The encoder's own measure of its error | Tried. Its output keeps its bytes with `-flags +psnr`, but 5.1 passes on only each frame's quantiser. And the error follows from decoding and scaling, which are [15% of a 720p ladder's CPU](../../decisions/transcoding/ladder-cpu.md) |
| One more frame, encoded after the last and kept secret | Tried, with `tpad`. It had 33 KB for moving grain, but 68 bytes for a still picture, too few to rule out a guess. All that x264 carries from frame to frame is the decoded picture and its rate control, so a copier with its own encoder never has to search. It would also make every build a new engine |
| The builtin engine's chain, one step before its end | It proves the work, but only for the engine that is used in tests |
| The bytes that it had streamed before the listing | A starved worker has streamed few. A keyframe can be most of the bytes and a sixtieth of the work, and the builtin engine's work is all in its last bytes |
| A time on its receipt | That is its own word |

Any secret also has to be checked against the listed worker's, who could lie to keep a rival unpaid, or against a referee's run of the whole job.

| What the gateway could know or do | Why not |
|---|---|
| Whether anyone had fetched the rendition | Some viewer or cache has, within milliseconds |
| List only once every copy has answered | It waits a second for a worker that is alive. A paused one would turn the segment into a gap |
| Give each copy of a job its own seed, so that none can be copied | A check needs equal bytes, so the seed would show a worker whether it is a hedge |
| Set the late worker a fresh job as proof | An honest one would then work twice for one price |

So every sign that an honest worker can give, a copier can give for much less than the job. Any rule that pays all of one pays all of the other, and the design says which way to err: a result is earned by when its bytes reach the gateway's machine.
The allowance pays honest workers beyond that, and bounds a copier at a twentieth of its real work.

**Bound.** A worker that owes a gateway an answer gets no more work from it. So one stall puts at risk only the tasks that the worker then held. Each is paid after 20 more results in time, which takes 4 s at 5 jobs a second from that gateway.
They are lost if the worker leaves first, the gateway stops, or the account is dry.

**Tests.** `TestResultThatCrossesItsCancelBeforeTheListingCountsTowardTheTwenty`, in the scheduler. `TestResultAfterItsListingIsNotPaidIfItsWorkerGivesNoMore` asserts the limit, which the manual states.
