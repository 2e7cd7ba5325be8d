# A deposit's refund went to the reserve

**Found by** a reading of the code, and then shown by a tester: of 557 that was repaid for prizes of deposits, 80 stayed in reserves, where it buys no segment.

**Cause.** A repayment filled the reserve first, by all that the reserve was owed. That counted refunds which waited for approval, and might be denied.

**Fix.** From version 7 an account knows how much of the reserve's refunds is not approved, and a repayment leaves that out. Staff name amounts and not prizes, so an approval takes the deposit's first, and a denial the reserve's.

**Test.** `TestARefundThatWaitsForStaffDrawsNoOtherToTheReserve`.

**Cost.** One field.
