# A dead ingest process was blamed on the customer's encoder

**Found by** a tester, who killed or froze one that had three channels. The network was only "At risk", each channel said "Check the encoder and its uplink", and after a minute they were plain `off air`.

**Cause.** Nothing recorded which process had which channel, and the summary knew only of gateways' failures.

**Cure.** A gateway notes which process sent each channel's last segment. When a process's check-ins stop, it names the channels that stopped with them. Those are `ingest lost`, and the network is degraded.
To list its channels in each check-in lost: that is thousands of names a second to every gateway, for what the gateway sees anyway.

**Tests.** `TestConsoleNamesAnIngestProcessThatPausesOrDies`, `TestAChannelIsLostWithItsIngestProcessUntilEitherIsBack`.

**Cost.** A map entry for each channel, for a day. A gateway that restarts forgets them.

**A pause hid a death.** A process that was paused and then died left its channels `ingest paused` for a minute. The browser test waited that out, and only its 62 s gave it away. The death now comes first: `TestADeadIngestProcessIsNoLongerCalledPaused`.
