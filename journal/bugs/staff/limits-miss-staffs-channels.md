# An account's limits missed the channels that staff created

**Seen.** A tester set an account's `max_kbps`, and created a channel with the backend's token, as the manual does. It had no cap, and the customer could set any.
The same run showed that a customer's list of accounts ignored `after`, so paging never ended.

**Cause.** Staff's request replaced the limits, where it should have changed only those that it named.

**Fix.** From version 7, every new channel starts with its account's limits, and staff's request then changes those that it names.

**Test.** `TestAChannelThatStaffCreateStartsWithTheLimitsThatTheyLeaveOut` and `TestACustomersListOfAccountsEnds`.

**Cost.** A cap that staff set on one channel becomes the account's, so it now reaches their later channels too. They give 0 to lift it. Channels that exist are as they were.
