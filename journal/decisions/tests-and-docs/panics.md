# What a panic does

## The problem

net/http recovers from a panic on every goroutine that it starts. The ledger's API, every link that a node accepts and every
upload ran on one, and Raft's core and the dispatcher run on the goroutine that an event arrives on. The report went to the
debug log. With a panic planted in `Dispatcher.Submit`, a gateway was still running 15 s later, with its lock held.

Three more places recovered: `fastget`; the metrics registry, whose collectors take the gateway's lock; and ingest, whose
recovery for a whole RTMP or SRT connection also covered the gateway's `Authorize`, `Start` and `End`.
`errgroup` and `singleflight.DoChan` pass a panic on, and a test now holds them to it.

## Options

| Option | Outcome |
|---|---|
| Wrap each `http.Handler` | Misses what net/http calls beside it: `ConnState`, `TLSNextProto`, which runs every link, and our own `net.Conn`s. Each would need a wrapper, and the next hook would be forgotten |
| Guard each state machine's entry points | The dispatcher alone has more than a dozen. It misses the state that lies between the machines |
| Stop when the server logs a panic | **Chosen.** net/http logs every panic that it recovers, on that goroutine and with the stack, and never logs `ErrAbortHandler`. One field on each server |

The cost is that `crash.ServerLog` knows three libraries' wording. A test panics under each, so an upgrade that changes it
fails there. Only the start of a line counts, since a peer's bytes can appear later in one.

## Deferred calls run first

Not recovering is not enough. A panic runs the goroutine's deferred calls before the process ends, and one may never return:

- `playlink.Server.Run`, `playlink.Client.Run` and the store's `keepLinks` defer a wait for goroutines that end only with the node.
- A link's clean-up takes a lock that the panicking code may hold.
- A deferred unlock lets another goroutine use a broken Raft core, and send a vote from it.

Those places defer `crash.OnPanic` last, so that it runs first. Nothing finds a new one automatically.

## Parsers

A parser's state belongs to one stream and can be thrown away, so `crash.Contain` makes its panic an error. It covers the RTMP
and SRT handshakes, the MPEG-TS reader, the segmenter, and `mpegts.Scan`, which gives broadcasters' and workers' bytes to a library.
Uploads and `Scan` had been relying on net/http. The segmenter calls back into the gateway, and that call is guarded again by `OnPanic`.

The disk's code still turns Pebble's panics into errors, because that is how Pebble reports a full disk. The node stops on them.
A runtime error among them now carries its stack.

## Coming back

The systemd units did not restart a node that exited with 2, which meant a mistake in the config. Go's runtime also exits with 2, on a panic
or when it runs out of memory, so such a node would have stayed down. The config's status is documented and the runtime's is fixed.
`GOTRACEBACK=crash` would end the process by a signal instead, but can write a core file that holds the network's keys. The units now
restart on every failure, and a bad config is logged again at each try.

## What it risks

A request that reached a panic used to cost one connection. Now it costs a node, and can be sent to each in turn. So two tests
send seeded random requests: 100 of every ledger method from each of six callers, and 2,000 to a gateway's HTTP port, with and without
a key, damaged segments and extreme signed statements among them. The guess was that a short key would reach a conversion
to an array. Neither test found a panic.
