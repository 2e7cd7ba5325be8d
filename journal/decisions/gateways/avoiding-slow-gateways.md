# A gateway that is much slower than most is avoided

This replaces [A gateway that slows down moves its channels](slowed-gateway.md). Code: `internal/gateway/health/slowness.go`, `internal/gateway/peers/slowness.go` and `moves.go`.

## The problem

In `stutter-gateway`, one of eight gateways is frozen a third of the time, for 100 to 800 ms at once. The p99 went from 60 ms to 558.
The old trigger needed a mean wait of 500 ms that lasted 300 ms. A waking gateway clears its queue sooner than that, so it never fired.
