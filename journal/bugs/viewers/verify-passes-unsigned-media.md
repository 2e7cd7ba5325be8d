# `tombola verify` passed a channel that played forged media

**Found by** a model-run test of clients, with a cache that gave the same answers to `verify` and to ffmpeg.

**How it showed.** The cache added an `EXT-X-MEDIA` sound track of its own, or swapped segments and tagged them `EXT-X-GAP`. `verify --live` exited 0, and ffmpeg played the forgery.

**Cause.** `verify` refused three tags by name and let all others by. It believed the tag of a gap, which ffmpeg ignores.

**Fix.** Every line of both kinds of playlist must be one that a gateway writes, attributes included. A line with a bare CR is refused, since players end a line there and the parser does not.
Every listed gap must give 404, even outside the segments that are checked.

Looking for other ways in which the two readers differ found one more. After a redirect, a player looks for segments beside the playlist's new URL, and `verify` looked beside the old one. It now follows the player.

It still checks only the newest `--segments`, and cannot know what a cache tells another client. The web player checks what it plays.

**Tests.** `TestRefusesAPlaylistFromWhichAPlayerWouldPlayWhatIsNotChecked` and `TestChecksTheSegmentsToWhichARedirectLeads`.

**Cost.** One request for each gap. A CDN that adds tags or comments to playlists now fails, and so will an older `verify` when a gateway learns a new tag.
