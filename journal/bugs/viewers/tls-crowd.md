# A crowd over HTTPS shut every newcomer out

Found by a model-run test of a gateway's ports.

## How it showed

7,000 viewers of one channel came to a gateway with one core, over HTTPS. Each gave up after 2 s and dialled again. A viewer of another channel got no answer in 2 s to 100 of 100 fetches, and the crowd itself was hardly served. It never ended.

## The cause

Connections waited in the kernel, first in, first out. Once that queue was over 2 s long, every handshake was for a viewer who had left. Three things kept the gateway there:

- A handshake was counted at 0.4 ms. With an RSA key it takes 1.5.
- One that cost more than its round's batch was forgiven the rest, so handshakes took nearly all of the CPU.
- Those who had got in then waited over 2 s even for a 503, hung up, and needed another handshake.

## The fix

Connections are accepted at once, and the newest gets the next handshake. It is charged by the key's size, and to as many batches as it costs.
A crowd that has waited a second is refused before any more of it is served, and handshakes give way to that.

Three runs each, on 32 quiet cores, with the gateway on one. The other channel is fetched 100 times, from 8 to 28 s after the crowd comes.

| | Fetches with no answer in 2 s | The crowd's segments in 30 s | It settles |
|---|---|---|---|
| Before, RSA | 100 | 2,346 to 2,517 | Never |
| Newest first, and refusals first (six runs) | 7 to 40 | 2,325 to 15,677 | In four of six |
| With the debt carried over | 24 to 30 | 9,089 to 10,271 | In three of three, after about 20 s |
| The same, ECDSA | 0 | 17,287 to 21,192 | Within 8 s |

Newest first alone was my first guess, and left 29 of 100 in one run on a busy machine. I kept the last step though its median is worse, since a collapse that can last is the bug.

## A second try

Newest first [buried uploaders](../uploads/https-buries-uploader.md), so it now holds only while callers give up.

Handshakes were meant to have three quarters of the CPU, and by the costs had under half: a large answer that overdrew its batch was forgiven the rest. That debt is now carried over too.
On a machine that other work kept busy, two runs each gave 57 and 38 late fetches without that, and 15 and 28 with it. The final code gave 42 and 26, and its slowest fetch took 3.1 s where it had been 5 to 7.
In the lab's `crowd`, one run each, no segment was incomplete, and the crowd loaded 7,719 segments before and 6,504 after.

Giving handshakes all of the CPU was not tried: anybody who dialled could then stop a popular channel. Nor was telling callers apart by their hellos, since viewers of all channels use the same browsers.

## A third try

With RSA, the crowd's first handshakes take 10 s of the core, and fetches are quick once it has settled. So I tried to shorten that time, with one run each on a busy machine.

| | Of 100 fetches, no answer in 2 s | The crowd's segments in 30 s |
|---|---|---|
| As it is | 32; 41 | 2,626; 2,552 |
| Handshakes get 15/16 of the CPU, and not 3/4 | 31 | 596 |
| Refusals come after 0.8 s, so that there are fewer, and go before all other answers | 23 | 2,076 |
| As it is, with half the crowd | 6 | 13,859 |

The first change only starves those who are in. The second is within the spread of earlier runs, and fits only viewers who wait 2 s. Neither was kept.

## What no design avoids

The claim is that no gateway can promise one viewer an answer within 2 s, whatever crowd comes with it.

1. A request is sent only after the gateway has signed the handshake. Until then a new viewer has shown its address and its hello. The hello names the gateway, and not the channel.
2. So take 7,000 new viewers who dial within the same moment, with the same browser. One of them wants another channel. Up to its signature, the gateway has seen the same bytes whichever one that is, so it signs in the same order.
3. One core signs under 2,000 times in 2 s with RSA, at a millisecond each, if it does nothing else. At least 5,000 are not among those, and the other channel's viewer may be any of them.

Nothing in that depends on the queue. More cores or an ECDSA key change the size of the crowd that it takes, and ECDSA is enough for this one. These do not get round it:

| Idea | Why not |
|---|---|
| Addresses | They sort out whoever dials again, and are used for that. They say nothing of a first visit |
| Resumed sessions | They need no signature, and are on. A new viewer has none |
| A puzzle or a retry in the hello | Both viewers pass it alike |
| A host name or a port for each channel | That would do, but changes every URL and certificate. A cache in front does the same for less, and the manual asks for one |

What can be promised is time: a viewer that waits or dials again gets in, and is then not held up by the crowd. In these runs no fetch took over 3.4 s.
One that waits can still be closed, if more wait than the 4,096 that are held.

## Tests

`internal/gateway/readers/handshakes_test.go`. `TestAViewerOfAnotherChannelGetsInThoughItComesAmongACrowd` is marked as failing.

## Cost

Up to 4,096 more open files. The gateway now holds the crowd's connections, so it peaked at 430 MB of its 4,096, where it had 150.
