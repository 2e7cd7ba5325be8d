# A repeated `cell empty` suspended a channel that staff had resumed

An outside test found it. The command imports the orders in a lost cell's archives, and the money group knew one again only among an account's last 1,024 requests. After so many changes, an old suspension counted as new.

A channel's own record now has the ids of its last 16 ends and last 10 moderations, and an order that is among those does nothing.
`TestALostCellsOrderCountsOnceThoughItsAccountHasForgottenTheRequest` shows it.

An order is still taken again if the account has had 1,024 requests, and that one channel 16 ends and 10 moderations, before the command is repeated.
Dropping an order that is older than all that the record has would close that. But a cell with a wrong clock could then lose a confirmed suspension, which is worse.
