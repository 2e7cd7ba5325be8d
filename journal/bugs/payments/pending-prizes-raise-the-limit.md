# Prizes that awaited their charge raised the limit on refunds

The fund repays, without asking staff, an allowance and a tenth of what an account has been charged. It took "charged" to be all that was paid and not refunded, so the prizes of the last ten minutes counted though nobody had charged them.
With an allowance of 100 and two wasted prizes, of 498 and 237, it repaid 149.

It showed in 3 of 24 runs of `TestARefundBeyondTheLimitsWaitsForStaff`, whenever a check won a second prize. That test had hidden it by failing for another reason: its source filled 187 of a book of 498, so it won only 38% of the time.
The first guess at those failures was a lost win, since 23 of 36 seemed too many for the smaller book of 237. That one was the book for checks.

An account now keeps the sum of the prizes that await their charge. It is rebuilt from the books of a snapshot, so no format changes. The test is `TestAPrizeThatAwaitsItsChargeRaisesNoLimit`.
