# A recording goes on from its newest sound pack

## The problem

Two finds had one shape: the newest pack was not the recording's true state. It was [damaged](../../bugs/recording/damaged-pack.md), or [followed packs that the store had lost](../../bugs/recording/older-store.md).

## The decision

Readers and writers pass over such packs, and take the head of an earlier one under the newest number. So the next write still races for one name, and the planner makes gaps as it does for any hole. Nothing is removed, and the format is unchanged.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| List before each write | Two more requests a pack, and a write that hangs through a failover still lands on the older copy |
| The writer removes its orphan | If its answer is lost or it dies, the orphan is believed |
| Turn entries into gaps when a viewer finds their pack missing | While staff copy a backup in, viewers would make the loss permanent |
| Keep the orphan's head, and rewrite its pages | A full page may lie in a lost pack too |
| **Pass over it when reading** | Taken. The listing that finds the newest pack already has the one before |

## Limits

A recording whose end has been announced is not checked for holes. A pack that is lost from its middle gives errors for those segments, and can be put back from a backup.

## Wrong guesses

That the writer always meets the hole. After an outage it reads the store first, and if the copy is older than the recording, finds nothing to go on from.
