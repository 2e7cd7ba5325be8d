# The link that pins the key dropped the token and the moment

**Found by** a tester. A private viewer who clicked it was locked out.

**Cause.** It replaced the address's whole fragment.

**Cure.** It adds the key to what is there.

**Test.** `TestALinkKeepsItsMomentAndItsTokenAndLeadsBackToLive`.

**Cost.** The link now holds the viewer's token, as the page's own address does.
