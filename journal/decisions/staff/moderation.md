# Moderators sign in to the console with API tokens, and review with a claim that only the ledger can make

**The problem.** A suspension took 0.2 s, but needed a terminal or a backend, kept no reason, and then hid the evidence: its recordings gave 404 even with a token.

## Who is a moderator

| Option | Why not |
|---|---|
| Whoever has the console's link | It is shared, so no log could say who acted, and it is often on a wall |
| Accounts and passwords of the console's own | A second list of staff to keep, with its own revocation |
| **An API token with `read` and `moderate`** | Chosen. It has a name, an expiry and a revocation already. The console checks it at every request |

`--moderation` is off by default. A console that anybody can see must not become able to change things by an upgrade.

The reason and the name go in the channel's record, and not only in a log, because the next moderator needs them. Only the last ten are kept, since that record is in memory.
Owners are not shown them: a note may name whoever complained.

## Playing what is suspended

| Option | Why not |
|---|---|
| Any token that an admin made | A platform's backend makes all its viewers' tokens with the admin's key |
| The console fetches the video from the recorders | It would need a player, and the API would have no such call |
| **A claim, `tombola_review`** | Chosen. It counts only under the account's built-in key, whose secret no customer has, and beside an admin's name |

The shipped cache shares one copy among all viewers whose tokens pass its check, and an ordinary token still passes that for a suspended channel. So a moderator's request would have put the video where those could get it.
The check's answer names the cache's key, and for a moderator it names another.
