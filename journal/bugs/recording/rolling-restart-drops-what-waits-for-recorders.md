# A rolling restart dropped what gateways kept for late recorders

An outside test found it: 39 of 160 listed segments were missing from recordings, after three gateways were restarted in good order while both recorders had no CPU. `1dcd928f` had it too.

A gateway that stops hands on the segments that viewers may need. Those that only recorders need are in another list, which it left out.

It now hands those on too, last of all. The taker finds them expired and keeps them for recorders, once each.

It costs a stopping gateway the time to send them, within its usual limit, and nothing while recorders keep up. Their other holder is not told of the new one, so a second restart can leave one copy. They are still not copied again when a holder dies.

Test: `TestARollingRestartHandsOnWhatIsKeptForRecorders`.
