# A console and an API outlived their admin key

**Found by** a model-run test of the console, in a browser.

**How it showed.** After its key was revoked, a console said that the ledger did not answer, and went on showing the last balances, in new browsers too. An API on a revoked key made a withdrawal.

**Cause.** The console took every error for an outage, in which its last answers stand in. The API left it to the ledger to refuse its key. But a withdrawal, and a customer's new channel, use only the account's key, and tokens need no ledger at all.

**Fix.** A console that is refused drops its summary, stops reading, and answers every page with the cause. The page also closes an open dialog of evidence.
The API asks the ledger under its admin key before it uses an account's, and before any call on tokens. It remembers a refusal, gives it to every call, and names it in `/readyz`.

Tokens can still be managed while the ledger is out, by an API that has met no refusal, since one may have leaked. Whoever holds the API's folder still has the accounts' keys, which cannot be replaced.

**Tests.** `TestAConsoleLocksOnceItsKeyIsRevoked`, in Chromium, and `TestAnAPIRefusesEveryCallOnceItsKeyIsRevoked`.

**Cost.** One more read of the ledger for a withdrawal, a new channel or a call on tokens. In an outage, a call on tokens takes 2 s.

## `/metrics` was missed

A model-run test of the fix found that it still answered, until some other call had met the revocation. It asks the ledger nothing, so it now checks the key as the calls on tokens do.
`TestAnAPIWhoseKeyIsRevokedRefusesAScrapeBeforeAnyOtherCall` shows it. While the ledger is out, a scrape takes 2 s longer.
