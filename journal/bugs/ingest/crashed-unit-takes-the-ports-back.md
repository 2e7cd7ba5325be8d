# An old ingest unit that crashes takes the ports back

**Found by** a reading of the unit, and then shown by a tester whose script stood in for systemd. The old process is killed while it drains, and is started again. The healthy new one then drains, drops its encoders at `drain_limit`, and exits.

**Cause.** The unit always has `--take-over`, and a process gives its ports to any caller.

**It is open.** No fix was tried, and it has no test yet.
