# A playback token from before the upgrade outlived its admin

**Found by** a tester, in 2 of 2 runs. An admin's key made a token for 30 days on `f416694f`. After `finalize` and that key's revocation, the token still opened private video.

**Cause.** Such a token names no maker, and so passed for an owner's.

**Fix.** Owners' tokens now say that they are. A token of an account's built-in key that names nobody ends when any admin is revoked under version 7. Revocations from before do not count, or the upgrade itself would end tokens.
To drop the built-in keys at that revocation would be less code, but would also end every new token, at a revocation that may come years later.

A second tester revoked the admin before `finalize`, and again after it, which changed nothing. Now the second call counts. The first cannot, since the ledger must still be able to go back, and it has no date that would tell it from an old one.

**Tests.** `TestATokenThatNamesNoMakerEndsWhenAnAdminIsRevoked` and `TestRevokingAnAdminAgainAfterTheUpgradeEndsUnnamedTokens`.

**Cost.** Such a revocation also ends owners' and other admins' tokens from before the upgrade. They last 30 days at most, and a backend gets another with one call. That is why I chose otherwise than for [API tokens](what-a-revocation-does-not-reach.md), which a person must replace.
