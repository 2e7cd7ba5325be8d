# The ledger's cut-off

A leader that is short of CPU refuses the newest channels. The options and their numbers follow once the runs are in.
