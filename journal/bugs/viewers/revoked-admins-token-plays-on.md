# A revoked admin's playback token played on

**Seen.** A tester chose "Watch private" in the console, and revoked that admin. The token was good for an hour. One from the command line could last 30 days.

**Cause.** It is signed by the account's built-in key, and did not say who had asked for it.

**Fix.** A token that an admin asks for names that admin, and gateways refuse it once the admin is revoked. A gateway whose copy is stale refuses it too, unless no gateway reaches the ledger.

**Test.** `TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned`.

**Cost.** The API calls as an admin. So revoking its key ends the tokens from `POST playback-tokens`, and viewers need new ones. Tokens that a backend signs itself go on.
