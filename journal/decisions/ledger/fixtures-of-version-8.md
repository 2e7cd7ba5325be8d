# The fixtures of version 8, and what went with version 7

## The fixtures

They were made as [those of version 7](fields-name-their-version.md#the-fixtures-of-version-7) were. A copy of `1dcd928f` recorded every entry that its tests applied. The logs were then taken shortest first, and each was kept up to its last entry that reached a block which fewer than four had reached.

| Machine | Logs recorded | Kept | Entries | Blocks reached | Size |
|---|---|---|---|---|---|
| Money | 2,480 | 546 | 38,734 | 2,132 | 1.9 MB |
| Playlist | 4,384 | 492 | 12,308 | 1,075 | 663 kB |
| Cell, which had none | 191 | 77 | 2,078 | 130 | 41 kB |

Each has the hash of the released snapshot after every fourth entry. I did not count the commands by kind this time, so a kind that no test applies may be missing.

The folders come from a run of the released program, with two outages of the ledger. The second was never ended, so nine kept sources lie on the recorder's disk, undecided. They lack a cell's nodes, convictions and a restore: those of version 7 have the last two, and `TestANetworkOfTheLastReleaseUpgradesOnAirAndThenMovesToACellOfItsOwn` adds a cell only after the upgrade.

## What raising `Oldest` changed

No node of version 7 can link, and data of version 7 goes to 8 with its first command. So these went: the testimony that was made up from an old gateway's readiness, the archive that only its leader awaited, and the refusals of cues, tokens for review and `ledger resume`.

I had not foreseen that the test of moving a fleet to another recipe rested on the last release having another. It now builds one with another preset.
