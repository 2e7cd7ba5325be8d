# A `fund trust` that had timed out undid a later `fund distrust`

**Found by** a tester.

**How it showed.** The path to the ledger stalled for 2.5 s, and `fund trust acme` timed out. Staff ran it again, and then `fund distrust acme`, which was confirmed. The first call arrived, and the account was trusted again. A stricter `fund limit` was undone in the same way.

**Cause.** [A change of settings names its record's version](../staff/api-call-lands-after-its-repeat.md), but these two were left out. They share their calls with transfers, which add up the same in any order.

**Fix.** A review that says whether an account is trusted names that account's version. A change of the fund's limits names the number of changes that the fund has had. I read the other commands, and none of staff's or owners' replaces a setting unfenced.

**Test.** `TestAChangeThatComesAfterItsRepeatIsRefused` has both.

**Cost.** One more round trip for each. It holds once the upgrade is final, since an old log must replay as it did.
