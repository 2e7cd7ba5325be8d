# The player froze while a higher rendition was listed

**Found by** a model-run test of the player, in Chromium.

**How it showed.** With every worker paused, only the source was listed. A viewer who had chosen 360p froze and counted gaps. So did one on 240p when only that was missing.

**Cause.** The player knew one reason for a missing rendition, a trimmed ladder, and so only stepped down. It read a proof to learn that something was listed, but not what.

**Fix.** At a gap it reads the other renditions' playlists, and takes the nearest that has the segment, a lower one first. Auto is held to a range at both ends. It judges each position once, or two renditions that lack different segments would send it back and forth.
A player that waits for the next broadcast also looks at the other renditions, if the one that it watches has only gaps.

**Tests.** `TestPlayerStepsUpToWhatIsListed`, in Chromium.

**Cost.** A gap costs a viewer one playlist request for each other rendition, where it cost one for a proof.
