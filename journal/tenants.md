# What a customer's token may do

## The problem

A platform gives each customer a token for one account. Tried as such a customer, five things were wrong. Each is a subtest of `TestATenantKeepsToItsOwnAccountAndLimits`, and each failed before.

- A token named its account by name alone, and a deleted name could be created again. The old token then reached the new customer.
- A token could be made before its account, with the same effect.
- Of simultaneous sign-ups, more than one got 201. They shared one hosted key, so to the ledger they were retries.
- The token could lift the caps that staff had set, and ask for eight 2160p rungs.
- Any token that could create an account could create money.

## Options

| For | Option | Taken | Why |
|---|---|---|---|
| Names | Revoke an account's tokens when it is deleted | No | Tokens are files in the API's folder. A deletion by the command, from another machine, cannot reach them |
| | Bind a token to the owner's key | No | The hosted key is kept, so the new account had the same one. The new customer would also inherit totals and usage |
| | Never use a name again | Yes | One rule in the ledger covers every client |
| Sign-ups | Take the key file as a lock | No | After a 503 the file exists and the account does not, so the retry could not be told from a rival |
| | A nonce in the request | Yes | The ledger's client repeats the same bytes, so its own retries still succeed |
| Caps | A customer may only tighten | No | It needs no state, but a customer who lowers its own cap could never raise it back, and deleting the channel escapes it |
| | The ledger keeps what staff last set | Yes | It covers an owner's own key too, and outlasts a deletion |

Only an owner's key can create a channel, so staff create one in two steps: as the owner, and then an update as the admin, which makes the settings limits.
That also ended the 403 for a priority at creation. The two are not atomic: after a 503 the channel may lack its caps.

Tokens of version 1 with `accounts` are read as having `money` too, so no backend loses a right in the upgrade. New files are version 2, so that an older build refuses them and cannot ignore an expiry.

## Left open

Limits belong to a channel. A customer's new channel has none but the ladder's. Limits for a whole account would close that.
