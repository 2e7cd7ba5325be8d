# One budget for a gateway's extra work

Code: `internal/gateway/extra`.

## The problem

A gateway answered lateness by moving channels, asking second peers for copies, searching for playlists and running jobs again. Each had a limit of its own, or none.
In one run of `kestrel` with no sick gateway, 5,199 of 6,000 channels moved and 10,414 requests went to a second peer. The median wait was 220 ms, against 81 for `6ed46092`, which had none of that.

## The design

A segment that is listed within 500 ms earns a twentieth of a repeat. When all are late, nothing is earned, and nothing is repeated.
