# Reads wait for marks, and not for timers

## The problem

A playlist group makes the gap of any position that it has heard of. After an outage, or while it is slow, gateways still hold positions that it has not. A read must not overtake those.
Each gateway guessed when the others had reported, from its own answers: 1 s after a silence of 4 s, and for longer while its answers were slow. Outside tests broke that guess both ways.

- A gateway 400 ms away needed more than the 1 s, and so did one whose leader was heard but slow. Reads then lacked gaps that were due.
- After a pause of 4 s, a busy ledger listed most segments again, and every read was held for 20 s because answers took over 1 s.

## The design

A gateway's *mark* is the time before which none of its untold positions is due. With nothing untold, that is 5 s from now. It rides on the echo of each heartbeat.
The leader's heartbeat has the least of all marks, in each gateway's own clock, and a read waits until that has passed its start. That is 13 bytes more each way, and no new message.
