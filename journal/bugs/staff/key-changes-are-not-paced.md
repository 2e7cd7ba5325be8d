# A customer's changes of signing keys were not paced

**Seen.** A tester made 2,600 of them in 20 s with a customer's token. Other changes got 409 after 1,025.

**Cause.** The API made them as staff, and a new key did not count as an edit.

**Fix.** Both requests carry `as_tenant`, and both count. The same run now gets 409 after 1,030.

**Test.** `TestACustomersNewSigningKeyCountsAsAnEdit`.

**Cost.** A customer that has used up its burst waits half a second to revoke a key.
