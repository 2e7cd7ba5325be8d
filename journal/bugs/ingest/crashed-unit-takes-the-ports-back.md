# An old ingest unit that crashed took the ports back

**Found by** a reading of the unit, and then shown by a tester whose script stood in for systemd.

**How it showed.** The old process was killed while it drained, and was started again. The healthy new one then drained, dropped its encoders at `drain_limit`, and exited.

**Cause.** The unit always has `--take-over`, and a process gave its ports to any caller.

**Fix.** The unit passes its number as `TOMBOLA_INSTANCE`. A process learns its predecessor's with the sockets, and stops unless its own is higher. It exits with 0, or systemd would start it every second.
One with no number replaces any, and keeps that one's number. The number is the label of one more socket, which an older release just closes.

| Other option | Why not |
|---|---|
| A flag in the unit | It was the first fix. A tester found that the last release then could not start, so there was no way back |
| No `Restart=` | The newest instance must come back |
| A file that marks an instance as replaced | The process stores nothing, and the mark would outlast a reboot |
| Refuse only the instance that was just replaced | Three generations can live at once |

**Test.** `TestAnOldUnitThatIsStartedAgainLeavesThePortsToItsSuccessor` runs the shipped unit's command. It was not run under systemd itself.

**Cost.** Instances must be numbers, and rise. The new unit must be installed.
