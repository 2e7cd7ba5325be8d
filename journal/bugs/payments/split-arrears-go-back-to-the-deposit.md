# Arrears that both balances had paid went back to the deposit

**Found by** a reading of [the design for arrears](../../decisions/payments/arrears.md).

**How it showed.** Arrears of 240 were paid with a deposit's last 40 and 200 of the reserve. The refund put all 240 in the deposit. So did the return of that prize when its winner was a convict.

**Cause.** A book knew only whether all of its prize was the reserve's.

**Fix.** Such a book has the reserve's part, and refunds and returns go by it.

**Test.** `TestArrearsThatBothBalancesPaidGoBackToBoth`.

**Cost.** One field.
