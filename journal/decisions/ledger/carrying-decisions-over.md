# Carrying left-out decisions over

## The problem

A restore past a hole or a fork gave each left-out command to the machine again, by name and with its caller, and ignored the answer. Testers found five ways in which that lost video, money or a ban, and a reading found two more.
The seeded restores had seen none, since they changed no owner, policy or retention, and never read the report. With those added, 36 of their 40 seeds failed.

## The decision

- The archive says which account, operator and channel each decision was about, and which key it replaced.
- A request is split into clauses. Each is judged by whether the ledger has its subject: present, missing, deleted, or another's name.
- Creations of accounts and channels are carried over, so that little is missing.
- The report is made last, from what the machine did.
- What cannot be undone needs the exact channel. What only shuts somebody out may go by the name: a suspension always, since a name's later channels inherit it, and a turn to private if the creation is lost.

Carrying is done by calls on the offline machine, and no longer by a field of the restore's command. No log ever held that field, so its rules need no version. Only what waits is replicated, and in version 6 only the old kinds may.

## Options

None was built but the last.

| Option | Outcome |
|---|---|
| Give all left-out commands to the machine again | Rejected. It is the redo that [replay replaced](restore-by-replay.md). Fundings of two branches would add up, and a resumption could undo a later suspension |
| Let everything wait, and have staff enter creations again | Rejected. A channel that is entered again has another id, and so no recordings |
| Archive only the channel's own id | Not enough. It cannot tell a predecessor whose deletion is in the hole from a namesake of another branch. The list of the name's ids can, and most have one |
| Delete whenever the id matches | Not enough. After a fork the owner may have gone on using that very channel for days |
| Tell such use by the account's purchases of books | Rejected. An account with many channels always buys some, so none of its deletions would cross a fork |
| Tell it by archived usage | Rejected. That is a minute late, and each start of a node repeats it |
| Ids of the name, replaced keys, and each broadcast's start | Chosen |

## Wrong guesses

- I took "the ledger has a later key" for a reason to drop a left-out one. The seeds showed [two ways](../../bugs/restores/replaced-key-comes-back-across-branches.md) in which a replaced key then works.
- My first checker ordered decisions by their counts, as the code did, and so agreed with it.
- A waiting decision was dropped as soon as another channel took its name. In 3 of 400 seeds the same restore then freed the name, and the report called the decision carried over. It now waits until the restore is done.

## Archives of version 6

They have no ids. If the files lead from a decision back to its channel's creation with no hole, that gives the id. Otherwise a new key or a deletion leaves the channel with a key that nobody holds, and is listed as doubtful.
They tell of no broadcast either, so after a fork their deletions are always doubtful.

## What it cannot do

A channel whose creation is in no file, or whose name another took on the restored branch, is not in the ledger. Its recordings stay in the store, and can be neither played nor erased.
