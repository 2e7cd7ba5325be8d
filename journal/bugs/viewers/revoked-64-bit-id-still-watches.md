# A revoked viewer with a 64-bit id went on watching

**Seen.** An outside test revoked the id 1234567890123456789. That viewer still got private video.

**Cause.** A number in `jti` was read as a float64, which has 53 bits.

**Fix.** A whole number keeps its digits.

**Test.** `TestANumberInJTIKeepsEveryDigit`.

**Cost.** A revocation that was made of the rounded form no longer matches.
