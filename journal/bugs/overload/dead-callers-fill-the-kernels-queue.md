# Dead callers filled the kernel's queue of a starved gateway

**Found by** an outside test of overload.

**How it showed.** Three gateways that were left 0.45 of a core listed segments, and answered no viewer until the shortage had ended. `ss` showed the listener's queue at 4,097 of 4,096, nearly all of it callers who had hung up.

**Cause.** There were three, each of which kept the others going.

1. Once a gateway reads its sockets 100 ms late, players take it for frozen, and dial again. That was about 900 dials a second at each gateway, and one goroutine accepted about 300. It gets one time slice in each round of the runtime's queue, however much waits. The kernel's queue held a second of callers within a second, and is first in, first out. So every accept went to a caller who had left.
2. The door took answers for late whenever they had waited 250 ms, and then let in one viewer for each eight answers. In a starved process every round takes that long, so it shut viewers out for the broadcasts' fault.
3. A refused channel's readers got 503 after 750 ms, and asked again at once. With their probes that was 16 requests in 2 s, where a channel on air has under 5.

**Fix.**

1. Four times a second the gateway reads the length of the kernel's queue. If it is twice found longer than what was accepted in 250 ms, the backlog is cut to that. The kernel then ignores further callers, at no cost to the process, and those who get in are still waiting. It doubles again at each look that finds it half empty.
2. An answer is late only if a round has passed it over.
3. Readers of a stopped channel are held for 2 s, unless they wait for a part.

The lab's senders also dialled from a new address each time, so they never reached [the queue for known senders](../viewers/senders-cannot-connect-in-a-flood.md). They now keep 16 addresses, as a real sender keeps one.

| One run each, 330 channels left 0.45 of a core. The host's speed moved between them | Cores used before | Kernel's queue | Whole channels, from 5 s in | Gaps |
|---|---|---|---|---|
| [The new cuts](../../decisions/overload/one-cut-off.md) alone | 0.82 | Not read | 8 | 20 |
| With 2 and 3 | 0.83 | Up to 4,097 | 1 | 0 |
| With 1 too, and senders in the viewers' queue | 0.90 | 33 to 129 | 1 | **527** |
| With senders in their own | 0.68 | Up to 219 | 231 | 0 |

**Rejected.**

| Option | Why |
|---|---|
| Drain the queue before other work | 900 dials a second cost more than the whole 0.15 of a core that each gateway had |
| Accept by raw system calls, so that the goroutine keeps its turn | The runtime's slice is 10 ms of the clock, which is about 1.5 ms of CPU there. Not built |
| Always a short queue | A failover brings thousands of dials within milliseconds, and each that is ignored waits a second |
| Shut the listener down and listen again, to empty the queue | It would drop ffmpeg's files, since ffmpeg hangs up as soon as it has sent one |
| Defer accepts, and drop packets that begin with `GET` by a filter | Not built. The half-open connections overflow into SYN cookies, which are not deferred, a viewer who has left goes on sending for minutes, and HTTPS shows no `GET` |

**What is left.** A sender that the gateway does not know yet is ignored as often as a viewer is. The third row shows what that costs if all senders are strangers. Once in, it waits 250 ms and no longer 12 s. `TestASenderCanConnectThoughViewersDialFasterThanTheGatewayAccepts` stays marked for that.

**Cost.** A reader that hangs up after a second now does so at a stopped channel, and dials again.

**Tests.** `TestCallersAreFreshThoughTheyDialFasterThanTheGatewayAccepts`, `TestNoCallerIsIgnoredInABurstOrAPause`, `TestViewersAreLetInWhileEveryRoundAnswersAllWhoWaited`, `TestAStoppedChannelsReadersNeitherHangUpNorSpin`.
