# Viewers get the CPU that broadcasts leave

## The problem

A gateway serves viewers and broadcasts from one process, and Go has no priorities. A segment waits for a core about ten times on its way
through, each time behind every request that is ready. So viewers alone could make every channel late.

`crowd` shows it. Two gateways share one core, on which about 1,750 players of a 6.5 Mbit/s rendition fit. 101 channels are on air, and 50 more start
after a crowd has come for one of them. With 12,000 players, `090a115` lost 2,413 of 3,130 segments, and paid 1.91 times the value of the rest.

Its defence was a line in which new connections waited, after a look at their first bytes. That did nothing about requests on connections that were open already.

## The options

| Option | Verdict |
|---|---|
| Refuse viewers when the gateway is late | Not enough. Refusing a playlist costs what serving it does, and a refused player asks the next gateway at once |
| A limit on requests in progress | Not tried. Most are blocked on a playlist or a slow socket, and use no CPU |
| A second process, at a lower priority | Not tried. Segments would have to be shared between the two, and the kernel would still have to sort one port's connections |
| A port for publishers alone | It would need a new address in every publisher and proxy, and viewers' work would still delay each step |
| **Let answers out a batch at a time, when nothing else is ready** | Chosen |

The queue sends itself a byte through a pipe. The runtime looks at pipes and sockets only when it has run out of goroutines, so the byte
comes back after all that was ready has run. Then it lets out 1 ms of answers for each core. It needs no threshold, and does nothing to an idle gateway.

An answer waits when it is ready to be written, and not when it is asked for. Otherwise all the blocking reloads of a popular channel would wake in one burst.

## Measured

`crowd`, on four cores of a busy AMD EPYC. Each row adds to the one before, and every run is listed. Segments are those of 3,130 that the observer did not see whole.

| | Players | Gaps and refusals | Incomplete | Wait p50; p99, ms | The crowd loaded | Audit |
|---|---|---|---|---|---|---|
| The line (`090a115`) | 12,000 | 2,406 | 2,413 | ∞ | 29,676 | Clean |
| Batches of at least a third of the last round's time | 12,000 | 624 | 644 | 7,080; ∞ | 19,531 | 3 of P9, 1 of P10 |
| A third of its CPU time; dearer estimates; channels in rotation | 12,000 | 0 | 30 | 65; 9,990 | 21,767 | 1 of P9 |
| The same | 2,500 | 0 | 0 of 1,922 | 50; 143 | 72% of what it wanted | Clean |
| New connections may take 3/4 of a batch, not half; overdue requests take 3/4 of the rest | 7,000 | 0; 0 | 1; 0 | 100; 7,680 and 95; 924 | 11,471; 13,178 | Clean; not read |
| The same | 12,000 | 0 | 0 | 140; 1,100 | 5,206 | Clean |
| **Overdue requests take half again; connections stay under the limit on files** | **7,000** | **0; 0** | **0; 0** | **60; 738 and 124; 1,030** | 20,529; 11,480 | Clean |
| The same | 12,000 | 0 | 0 | 115; 1,810 | 8,183 | Clean |
| The same, on `a0fa0bd` | 7,000 | 0 | 0 | 57; 841 | 22,887 | Clean |

The crowd itself still does badly. At four times capacity it loads a third to a half of what the core could send, since players that get no answer in 2.5 s dial again,
and that takes the CPU. New connections then wait in the kernel, which is the tail of the wait: up to 9 s, where the observer or a new publisher needed one.

## Who is served

Sharing equally would stall every player. So the oldest connections go first, which favours a CDN and those who were already watching.
That alone would let one old connection shut out all others, so half goes in order of arrival. There, a segment that has waited 1 s is refused, before its player gives up. A crowd is treated more sharply, as below.

A refused or late channel's 404 and 503 may be cached for 1 s. A 503 that is one gateway's own trouble may not, since a CDN should try the next.
A blocking reload still waits its 6 s. Answering it early with an unchanged playlist would spare an impatient reader a new connection, but HLS forbids that, and a cache would keep the answer under the awaited number.

## A crowd's newcomers are turned away

`crowd` broke P9 in 4 of 9 runs on quiet machines. Every finding was a fetch of another channel that timed out after 2 s, while some playlist reloads at the same gateways took 7 ms and others 2.3 s.
`ss` showed the kernel's queue of each gateway full, at 4,096. Channels take turns only after they have been accepted, so anybody who needed a new connection stood behind the crowd.
Those of the crowd had given up by their turn, and dialled again. The record does not say which request had a new connection, so that step is inferred.

Now the listener peeks at the first bytes. If they ask for a channel with 32 answers waiting, one of them for 250 ms, the connection never reaches `net/http`. It gets a 503 after 400 ms and is closed.
That crowd's segments are also refused after 400 ms, not 1 s, because a player asks a second gateway at 500 ms. The 32 is a precaution, not measured by itself: without it, a starved gateway would turn away any channel's viewers.

On quiet machines of 8 cores, which differ in speed. Every run is listed.

| | Findings of P9 | Incomplete, of 3,130 | Failed, of about 5,000 requests outside the crowd | Wait p50, ms | The crowd loaded, thousands |
|---|---|---|---|---|---|
| Before (`5499849`) | 15; 0; 0 | 88; 0; 0 | 1,180; 118; 153 | 309; 85; 86 | 6.4; 9.8; 9.4 |
| No turning away. Overdue requests take 15/16, refusals after 200 ms, new connections get half | 28; 60; 0 | 276; 69; 0 | 1,281; 1,271; 459 | 364; 156; 85 | 6.4; 5.0; 4.8 |
| Turning away alone: from 500 ms, after 1 s | 0; 0; 0; 0 | 10; 0; 0; 0 | 488; 145; 280; 79 | 598; 371; 441; 205 | 8.9; 10.9; 10.1; 10.7 |
| From 250 ms, and segments refused after 400 ms | 0; 0; 0 | 0; 0; 0 | 43; 50; 581 | 122; 146; 560 | 14.4; 12.1; 9.4 |
| Turning away from 300 ms, with the second row's shares and refusals of answers | 0; 0 | 0; 0 | 80; 80 | 218; 107 | 2.5; 3.4 |
| **The fourth row, turned away after 400 ms, counted as 40 µs and not 25, only for 32 or more** | **0 in all 5** | **0 in all 5** | 6; 166; 232; 34; 9 | 69; 195; 263; 118; 132 | 25.7; 8.7; 9.6; 10.2; 9.5 |

It costs the median: on the two faster machines of the first row it was 85 ms.

On four cores of a busy machine, the old code broke P9 in 4 of 5 runs. The chosen code did in 0 of 2, but one left 50 segments incomplete, against 25 beside it. Its forerunners did in 1 of 5, with 2 findings.
There, the second row with a backlog of 512 or 256 had no finding, but the crowd loaded only 1,000 and 3,500 segments.

The wrong guess was that turning away would be nearly free. A profile gives about 90 µs, mostly the kernel's accept, write and close, so on a slow enough core the queue still fills.
Sending the answer and the close in one packet might save a quarter, and was not tried. TLS and HTTP/2 hide the channel, so their crowds fill the queue as before.
A cache that opens a new connection for the crowded channel is turned away too.

## HTTP/2

The listener takes TLS off itself, and `net/http` finds HTTP/2 by its preface on both ports. Left to `net/http`, TLS would hide the lines of a head from the counter that bounds them.
A stream takes a slot like a connection, or one client could hold 1,000 blocking reloads for the price of one.

| CPU of a running gateway, µs | HTTP/1.1 | With TLS | HTTP/2 | With TLS |
|---|---|---|---|---|
| A playlist | 35 | 32 | 47 | 42 |
| On a new connection | 74 | 366 | | |
| A segment of about 740 KiB | 283 | 821 | 1,190 | 1,351 |

That is one run of 2 s for each, on one core. The queue's estimates come from it.

## Wrong guesses

- That a guaranteed share was harmless. A batch was a third of the last round, but its real cost was 1.75 times the estimate, the core was shared, and new connections had a batch of their own.
  So each round was longer than the last, up to the cap. Counting CPU time and one batch for both leaves a margin of three.
- That answering overdue requests first would keep players on their connections. The small requests of 7,000 players alone need more than the core had left, so it only took segments from those who were being served.
- That the limit on connections protected broadcasts. It closed the oldest connection of the origin with the most, and a publisher has more than a viewer. It was also above this machine's limit of 20,000 open files.

## Not solved

A gateway with too many channels has the same storm of new connections, from its own channels' readers. In `sweep-gateway-cpu` at 2,000 channels, where 1,200 fit on `142d7aa`,
the kernel's queue was thousands long for some 30 s. Pacing keeps that out of the delay by which broadcasts are admitted, so the gateway is slow to shed enough.

| | Whole, of 50,000 | From the last reply until a reader saw it, p50, ms | `crowd`: wait p50; p99, ms |
|---|---|---|---|
| **As it is** | 20,730; 20,232; 20,631; 18,995 | 625; 4,120; 4,110; 2,130 | As above |
| Readers get half, not a third | 19,487; 16,613 | 2,900; 524 | 58; 889 |
| Connections are accepted without pacing | 17,736 | 163 | 218; 2,860 |

Viewers who fill a gateway's uplink still delay its sources on their way to workers.
