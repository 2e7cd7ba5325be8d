# An outage's gaps raised no alert, and a ledger that was all down did not page

**Found by** testers, on a real Prometheus with the shipped rules.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A pause of the ledger for 12 s put gaps in every channel, and nothing fired | The rule counted only the gaps that a gateway decided. A playlist group makes the others | Its nodes export the age of its last gap, and `TombolaPlaylistGaps` fires on that | `TestTheGapsOfALedgersOutageRaiseAnAlert` |
| With all ledger nodes dead, nothing paged for 3 minutes | The rule for no leader had no series left. The other rule waited for a metric to vanish, which every kind of node exports | The first rule also fires when its series is absent | `TestALedgerThatIsAllDownPagesAsOneWithNoLeader` |
| A recorder was 84 s behind, and nothing fired | The manual's scrape config had no recorders | It has | `TestTheManualScrapesEveryKindOfNodeThatHasAlerts` |

A counter of gaps would not do. A ledger that restarts makes an outage's gaps before its first scrape, so no rise shows. And followers would count again as they replay their logs.

The new alert is a ticket, and not a page. The group cannot tell whose fault a gap is, and among 6,000 broadcasters some uplink is always failing.

**Cost.** The tests need `promtool`.
