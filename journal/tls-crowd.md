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

Newest first [buried uploaders](https-buries-uploader.md), so it now holds only while callers give up.

Handshakes were meant to have three quarters of the CPU, and by the costs had under half: a large answer that overdrew its batch was forgiven the rest. That debt is now carried over too.
On a machine that other work kept busy, two runs each gave 57 and 38 late fetches without that, and 15 and 28 with it. The final code gave 42 and 26, and its slowest fetch took 3.1 s where it had been 5 to 7.
In the lab's `crowd`, one run each, no segment was incomplete, and the crowd loaded 7,719 segments before and 6,504 after.

Giving handshakes all of the CPU was not tried: anybody who dialled could then stop a popular channel. Nor was telling callers apart by their hellos, since viewers of all channels use the same browsers.

## What no design avoids

Before its handshake a connection shows only its address and the gateway's own name. 7,000 RSA handshakes take 10 s of one core. In that time nothing tells another channel's viewer from the crowd, so it has the crowd's odds.

## Tests

`internal/gateway/readers/handshakes_test.go`. `TestAViewerOfAnotherChannelGetsInThoughItComesAmongACrowd` is marked as failing.

## Cost

Up to 4,096 more open files. The gateway now holds the crowd's connections, so it peaked at 430 MB of its 4,096, where it had 150.
