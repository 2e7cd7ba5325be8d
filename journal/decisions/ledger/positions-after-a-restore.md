# Positions after a restore

## The problem

Playlist groups come back from an hourly backup. Their positions went back, and were used again for other video, which breaks the first promise.

## The decision

Every channel leaps to the network's age at the restore, in tenths of a second. A channel that keeps real time uses a twentieth of that, so the floor is past all that it has used, on any branch, whatever the files know.
A channel that the backup has above the floor leaps as far as it can have come since the backup.

The restore epoch is the date, and the money group already keeps that above those of earlier restores. It is now also kept above every date in the files, so a clock that is behind does not lower the floor.

The groups leap online. A leader proposes nothing until its money group has the epoch, and then puts it in every batch until one is applied. No replica is shown to a gateway or a recorder before that.
Version 6 has no such field, so there `ledger restore` makes the leap offline.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Archive every listing | Rejected. A listing would wait for a second disk, and stale copies would still go back |
| Archive the highest position each minute, and add 2^20 offline | Rejected. Two restores from the same files, or one file that is loaded twice, give the same floor. A backup that is loaded without `restore` gets none |
| The date itself, as broadcast numbers have | Rejected. Some players keep sequence numbers in 32 bits |
| The age, plus a fixed margin | Rejected. Margins add up along a chain of restores, so a later restore of an older backup would fall |
| The age alone | Chosen. It passes 2^31 for a network that is restored in its seventh year |

## What players needed

With the leap alone, ffmpeg, Chromium, Shaka and video.js went on, and hls.js stopped for good. It gives up at the third playlist in a row that has no segment.

- A gateway spent 7.7 s draining before it started afresh, though nothing that it held could be listed. It now starts at once.
- A reload waits up to 9 s for the first segment after a leap.

Three more were made from reading, before the first run:

- The viewers' ports stay open while a gateway starts afresh, and requests that it held are closed, not refused. ffmpeg quits at a refused connection or a 503.
- A channel that went on air after the backup would be ended, or unknown. The archive names those, and `restore` opens their playlists.
- A sender of the lost ledger is told that it is too far ahead, at which it starts a new broadcast. It used to be fenced if its broadcast was newer than the backup.

## A wrong guess

The discontinuity sequence first leapt to the same number as the positions. Every test passed, since their networks are seconds old. With the founding set back by two years, the page with all four players hung, and would have for every later viewer.
hls.js keeps an array by discontinuity number, and copies it at each one: 0.15 s at 3.2 million, 1.1 s at 32 million and 18.7 s at 630 million, in Node. A media sequence of 630 million troubled no player.
So that sequence follows the positions up to 65,536, and then grows by one for each 30 s of age: a million a year.

## What it cannot do

In a network that is more than two hours old, the discontinuity sequence can fall for a channel that has had more than one for each 30 s since the last restore.

A sender that claims over ten positions a second, on average since the last restore, gets ahead of the floor. Only a publisher that lies about outages can, and only on its own channel. If it does so after the backup, its positions go back.
