# A playback token's claims were misread

**Seen.** A tester found that `aud` and `crit` were ignored, that `nbf: 1e19` passed, that `EXP` overrode `exp`, and that a numeric `jti` was refused with no reason. Each needs the account's own secret.

**Cause.** Claims were decoded into a struct, which matches names in any letter case and wants text for `jti`. The library's dates overflow.

**Fix.** Claims are read from a map, and dates are compared as numbers. A token with `crit` is refused, and so is one whose `aud` does not name `tombola`, as RFC 7515 and 7519 ask.

**Test.** `TestClaimsAreReadAsTheStandardSays`.

**Cost.** A backend that sets another `aud` must add ours, or leave it out.
