# Recorders follow a ledger follower

## The problem

A recorder must learn which of many recorded channels are on air, what each lists, which are its own, and how far the others have come. None of that may grow the work of the ledger's leader.

## The decision

A listing is final, so a replica that is behind only delays it. Each recorder calls every ledger node twice a second, and takes its feed from the first that does not lead and is not lagging. The call carries its cursors, so the feed resumes anywhere. A node ranks the recorders that it has heard in the last 3 s by rendezvous hashing, and gives each channel an owner and a backup. It also passes on how far each has stored and what each holds, so recorders never call each other, and a backup never reads the store in calm.

Nothing is in Raft. The money group's leader gets a call with no channels in it, unless it is the only node that can answer. Where playlist groups have spread to other nodes, the feed's node may lead one of those.

## Options

These were read, and not built.

| Option | Why not |
|---|---|
| Read playlists through gateways' homes, as viewers do | Every recorded channel becomes a watched one, so the leader pushes more. It also does not say which channels are on air |
| The listing gateway pushes to recorders | It may die between the commit and the push, and it never sees the gaps that the group makes |
| Recorders and owners as records in the money group | A commit for each change, and the store would still have to fence a paused owner |

## What memory alone cost

A node that has restarted, or led, does not know what a silent recorder holds. [That lost segments](../../bugs/recording/ignorance-taken-for-an-empty-spool.md) until ignorance meant waiting.

## Wrong guesses

- That the present setting says what to record. The last segment was dropped when a backend turned recording off at the broadcast's end. The setting now keeps its last finished stretch.
- That a file in the recorder's folder could tell an outage of the store from a wrong URL. A recorder that had lost its disk then refused to start. Ledger nodes now vouch for a location that another recorder has used.
