# Money format 4: ids, names, limits and secrets

Five faults needed the money group's rules to change, so they share one version. Tests of the first four failed on the second release.

## A transfer's id

One ring of 1,024 requests for each caller and record held transfers and all other changes alike. The HTTP API makes a tenant's changes with the admin's key,
so 1,024 changes of a channel pushed an invoice out, and a retry credited it again.

| Option | Verdict |
|---|---|
| A larger ring, or one for transfers alone | Still forgets |
| Forget by age | An id would be usable twice, only later |
| Keep every id, at 32 bytes, for each record and direction | Chosen. A million is 32 MB, and is the limit |

Ids no longer belong to keys. That removed the code that filed a second admin's funding under the first one's key, with its 256 locks and its extra read.
Fundings and withdrawals are kept apart, or an owner could use up the next invoice's number.

The old rings do not say which of their entries were transfers, so the upgrade keeps them all: the owner's as withdrawals, and everybody else's as fundings.
It runs at the first command of version 4 and not when a snapshot is opened. Nodes snapshot at different places, and would otherwise remember different ids.

## A deleted account's name

The API holds its customers' keys by name, so "only the same owner can have the name again" meant anybody. Three designs were worked through.

| Option | Verdict |
|---|---|
| A generation that tokens carry | The new customer still gets the old one's totals, late refunds and channels' usage |
| Move the old record to another name | Clean, but it rewrites books, unlocks and refunds, and a restore can still repeat a generation |
| Never use the name again | Chosen. It was already the rule for channels |

Two sign-ups at once share one hosted key, and looked like a retry. A nonce tells them apart.

## What staff set

A channel records what the admin last set as its limits. Who set an older channel's caps is not known, so they count as staff's: the other guess would leave the hole open on every existing channel.
No record is migrated. A channel without limits is judged by its settings.

Limits by channel left a way out: a channel under a new name. So each cap that staff set also tightens the account's limits, which its owner's new channels start with.
A separate setting would have left that open until staff thought of it. Staff's creation of a channel was two commits, the second of which could be lost, and is now one.

## Keys of small order

Go's Ed25519 accepts them, and the signature (neutral point, 0) then passes for one message in eight or more. The check is on y alone, with `math/big`,
so it needs no curve library, and covers the encodings past the field's prime. It runs when a key is registered and at each handshake, since an older ledger may hold such a key.

## SRT's passphrase

It was a hash of the stream key's hash, so a folder or a backup was enough to broadcast. A gateway must know the passphrase itself, so storing a further hash does not work.

| Option | Verdict |
|---|---|
| Store the hash sealed under the network's key | Passphrases stay the same, but every backup that exists stays a credential |
| Derive it from the hash and the network's secret key, on the way out | Chosen. Nothing stored changes, and old backups open nothing. Encoders that use it need a new URL once |
