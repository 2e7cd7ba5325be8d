# A segment that the spool had lost was given up while gateways still had it

One of 500 seeds of the custody simulation lost one segment. It was listed just before the ledger stopped, so only its owner had heard of it. The owner spooled it, lost its disk, and recorded a gap. But a group's clock stands still in an outage, so the gateways still had the bytes.

A segment that cannot be read back now begins its custody again, and is lost only once no gateway has it. `TestWhatTheSpoolLosesIsFetchedAgainWhileGatewaysHaveIt` keeps it.
