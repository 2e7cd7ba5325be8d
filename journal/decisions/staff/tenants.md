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

Staff first created a channel in two steps, as the owner and then as the admin, so a 503 between them left it without caps. Now the admin creates it in one commit, with the owner's delegation.

Tokens of version 1 with `accounts` are read as having `money` too, so no backend loses a right in the upgrade. New files are version 2, so that an older build refuses them and cannot ignore an expiry.

## A channel under a new name

Limits belonged to a channel, so a customer needed only another name.

| Option | Taken | Why |
|---|---|---|
| Limits on the account, which staff must set apart | No | Staff who cap one channel are still escaped |
| Take the strictest of the account's channels at each creation | No | It needs no state, but a deleted channel's cap could never be lifted |
| Limits on the account, which each cap on a channel tightens, and which staff can set outright | Yes | It is closed by default. The price is that a platform with all its customers in one account must lift it, or create channels as staff |

Channels that exist keep their own limits, so a customer with two must be capped on both.
