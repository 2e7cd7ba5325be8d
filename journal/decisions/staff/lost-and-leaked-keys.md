# Lost and leaked keys

## A token holds only while its maker does

**Problem.** Whoever stole a token with the scope `tokens` could make another, which outlived the revocation and went on funding accounts.

Each file now names its maker and the maker's id, and every request reads the chain, of at most eight. A revocation also deletes the descendants' files, but only to free their names.

| Considered | Why not |
|---|---|
| Only delete the descendants | A crash halfway, or a token that is being made at that moment, leaves one alive. The command and the API are different processes |
| Name the maker alone | A new token of that name would bring the descendants back |

The cost showed at once: `tombola dev` revoked its token at each start, and a backend that changes its secret would lose every customer's token. So `token rotate` replaces a secret and keeps the id.
Its first form could write back a token that was being revoked, in 2 of 60 raced tries. The two now take a lock on the folder.
Nothing records who made the tokens of earlier releases. The list says so.

## Old tokens are bound to their accounts

A secret from before `0855db6f` has no mark of its account, so it reached a later account of the same name. The API now keeps a mark for each, at its first start, and before it creates any account.
The mark is in a file of its own, since rewriting the token's file could undo a revocation. A name that was given out again before the upgrade cannot be told from the first.

## Staff can change an account's owner

What becomes of the old key's withdrawals and signatures is replaced by [a stolen owner's key](stolen-owner-keys.md).

**Problem.** Only the owner may withdraw. If the API's folder was lost, so were its accounts' deposits.

`UpdateAccount` takes a new owner and a reason, and the account keeps each former key with the time and the admin's key. The first of them is what tokens and restores know the account by.

| Considered | Why not |
|---|---|
| Let the admin withdraw | It leaves no way to create channels, and does not shut out a stolen key |
| Offer it in the HTTP API | Any scope that had it could take over accounts whose keys the API never held |
| Certify the channels again | The new owner would have to sign each delegation, in the middle of broadcasts. They keep working, and can be created again |

## Encrypted URLs first

With `gateway.https` set and no `gateway.url`, the printed upload URL was plain, with the stream key in it. A gateway now records its HTTPS address in the ledger, and upload URLs use that.
`srt_url` and `rtmp_url` keep their meaning, since scripts use them. The command prints them last, under a warning.
