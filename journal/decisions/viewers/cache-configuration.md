# The shipped cache

## The problem

The guide said to try another gateway on a 503. In nginx that is `proxy_next_upstream http_503`, which also counts the answer as a failure of that server.
One late channel answers 503 at every gateway, so all were marked down, and other channels got 502.

## Options

| Option | Why not |
|---|---|
| `max_fails=0` | Nothing is marked down, a frozen gateway included. Each of its channels' requests would wait 7 s for as long as it is frozen |
| No second try | The channel is hashed to one gateway. If that is cut from the ledger, its channels get 503 until it returns |
| Another status for a late segment | HLS asks for 503, and the other 503s can be about one channel too |
| **Two groups of the same gateways** | Taken. The first hashes by channel, and leaves out only those that cannot be reached. A refusal goes to the second, which leaves nobody out |

The second group also covers a rolling restart that is quicker than `fail_timeout`, when the first has no live server.
A late segment's 503 has `max-age`, and is not tried again, since it would only wait 6 s more.

These were weighed from nginx's documented behaviour. Only the last was run: `TestTheCacheKeepsOneChannelsTroubleFromTheOthers`.

## Known costs

nginx wakes the requests that wait on its cache lock every 500 ms, so all but the first viewer may get a playlist that much later. The player has 1.8 s in hand.
The free nginx has no purge, so a takedown deletes the files whose stored key has the channel. The test runs the guide's own command.
