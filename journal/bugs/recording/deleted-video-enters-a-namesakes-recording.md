# A deleted channel's private video entered its namesake's recording

**Seen.** A tester deleted a private, recorded channel just after a listing, and created it again at once. In 11 of 12 tries the new one had a recording of the old one's last segment, which its tokens played.

**Cause.** A recorder took every entry from the creation's date on. That date was mapped onto the playlist group's clock, which lags.

**Fix.** The feed begins at the first position of the channel's own video. While the two groups disagree on which channel has the name, it has no listings.

**Test.** `TestAPublicChannelsNamesakeHasNoneOfItsVideoAndAllOfItsOwn`.

**Cost.** None that was measured. For a name that has never been private, it needs version 7.
