# An account's limits missed the channels that staff created

**Seen.** A tester set an account's `max_kbps`, and created a channel with the backend's token, as the manual does. It had no cap, and the customer could set any.
The same run showed that a customer's list of accounts ignored `after`, so paging never ended.

**Cause.** Staff's request replaced the limits, where it should have changed only those that it named.

**Fix.** From version 7, a channel that staff create starts with the limits that were set on its account, and on a deleted channel of its name. Their request then changes those that it names.

The first fix gave it all of the account's limits. Those include the strictest cap on any one channel, so after `channel create tiny --max-pixels 16x16` every later channel refused its encoder. `TestAnIngestProcessTellsEncodersWhyTheyAreRefusedOrDropped` failed for that reason.
A platform with all its customers in one account relies on staff's channels being apart. So the account now keeps what was set on it directly in a field of its own, and the manual says which limits reach whom.

**Test.** `TestAChannelThatStaffCreateStartsWithTheLimitsThatTheyLeaveOut` and `TestACustomersListOfAccountsEnds`.

**Cost.** One field in an account. Limits that were set before `upgrade finalize` cannot be told from a channel's cap, so staff must set them again.
