# One rule for each question about a recording's contents

## The problem

Testers found ten bugs that needed no fault. The recorder, the index, clips, thumbnails, deletion and `verify` each decided for themselves which renditions count, where a recording ends and where its time begins.

## The decision

| Question | Rule | Who asks |
|---|---|---|
| Which rendition plays | `ChoicesFor` and `Choose` | The recorder, playlists, MP4s, `verify` |
| Where it ends | `plan.take` | Packs, the live playlist, tombstones, the live recording's name |
| Where its time begins | `playableRange` | Playlists, the index, clips, thumbnails |

## Options

These were read, and not built.

| Option | Why not |
|---|---|
| Bind the recorded renditions to the broadcast, as the ladder is | A replicated field, and a late worker would still empty an entry |
| Count an emptied entry as lost | It is honest, but viewers saw that video, and it was there to keep |
| A tombstone with the playlist's next position | It would swallow video past a change of policy, which belongs to the next recording |
| A tombstone with what the owner has shown | A segment that nobody had asked for would come back |
| Compare every segment's tracks | A broadcast's last can be too short to have sound, and would get a recording of its own |
| Compare only at a discontinuity | That entry may be a gap. So the head remembers the discontinuity until a segment shows its tracks |

## What is left

An owner and its backup may hear of a new setting half a second apart, and keep different renditions of one segment. Either plays.
