# Why an overloaded gateway bought renditions again

## The problem

`kestrel` on a machine that was too small for it broke P10 430 times in one run, and 251 in the next. Each finding was a purchase 2.5 to 4 s after right results for the same job.
A fifth of `kestrel` on three to ten busy cores showed the same within a minute, with 18 and 159 findings.

My guess was the rule for senders that fall 1 s behind: a gateway that reads late would blame the sender, close the segment and buy it whole. That does happen, and the audit
excuses it. It explained no finding. Printing each position's events in order did: the push attempts, then each worker's task, trailer, result and cancel.

## Three causes

| What the events showed | Cause | Fix |
|---|---|---|
| A is silent, the publisher goes to B, B buys. At 3 to 5 s, A buys too | The publisher leaves its first request running. Once A got to it, that older request took the position back | [A request that is older than the holder's never takes a position](../ledger/leases.md) |
| A worker answers at 0.8 s, and is sent a cancel at 5.9 s. Its jobs are hedged one by one at 4.5 s | The gateway read that link 5 s late, and took the worker for slow | Below |
| A third copy starts at 6.08 s | Only first attempts were held to the deadline, and the queue was served before segments were settled | No attempt but a dispute starts if it would end after the 6 s |

## Whose lateness is it?

A timeout waited until the link's socket had been found empty. A worker that sends without pause could put that off for ever, so the wait had a limit:
500 ms, or as long as the whole gateway was seen to lag. But lag was measured with a pipe and with the scheduler's lock, once each. A link's reader takes that lock for each message in turn,
so one link can be seconds behind while each wait is short.

| Option | Judgement |
|---|---|
| A longer limit | Any limit is passed in some overload, and a flooder gains all of it |
| Measure each link's lag | Messages carry no time that the gateway can trust |
| Count the bytes that wait in the socket | It misses those that a read has taken but not yet returned, and a goroutine can wait long for a core just there |
| **Mark the kernel's count of bytes received, and wait until the reader has asked for more than that** | Chosen. What a worker sends after the mark does not move it, so it needs no limit |

The scheduler lost a constant and a condition. The transport no longer needed its own system calls to see an empty socket, which let [those go](../gateways/gateway-cpu.md).

## Results

A fifth of `kestrel` on three cores, where it needs four: 159 findings before, and none in each of two runs after, of 177,285 and 217,090 cases.

On real machines whose links were full, [seven findings remain](../measurements/real-machines.md#findings). There the messages themselves took seconds.
