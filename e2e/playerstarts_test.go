package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlayerTakesNoSeekForAPauseWhileTheTracksKeepChanging(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, n.watchWithoutEnds(c))
	first := p.playsOn("at first")
	// Each new buffer gets a seek before it starts. Now and then Chromium counts that as played, and here it always does.
	p.eval(fmt.Sprintf(`((video, state) => {
		Object.defineProperty(video, "played", {value: {length: 1}});
		video.addEventListener("loadedmetadata", () => (video.currentTime += 0.1));
		video.addEventListener("seeked", () => (window.sought = true));
		window.states = new Set();
		new MutationObserver(() => states.add(state.textContent)).observe(state, {childList: true, subtree: true});
	})(%s, document.getElementById("state"))`, theVideo))

	encoder.Kill()
	n.tombola("channel", "end", "newsroom").ok() // An open playlist would keep its sound, as silence.
	encoder = encode(t, c.RTMPURL, smallPicture, withoutSound)
	p.await("a new buffer", func(s playerState) bool { return s.Source != first.Source && s.Source != "" })
	p.matches("window.sought", "true")

	encoder.Kill()
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.matches(theVideo+".webkitAudioDecodedByteCount > 0 && !"+theVideo+".paused", "true")
	p.playsOn("with sound again")
	require.Contains(t, p.eval("[...states]"), "Playing")
	require.NotRegexp(t, "Paused|Ready", p.eval("[...states]"))
}

func TestAViewerWhoGoesBackFromTheEndStaysPaused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, liveSpec)
	c := n.createChannel("newsroom")
	live := n.broadcastClip(c)
	p := openPlayer(t, c.WatchURL)
	p.playsOn("once on air")
	live.end()
	p.matches(theVideo+".ended", "true")
	p.eval(theVideo + ".currentTime -= 2")
	p.shows("#state", "Paused")

	n.broadcastClip(c)
	p.shows("#notice", "A new broadcast has begun")
	require.Equal(t, "true", p.eval(theVideo+".paused"))
}

func TestPlayerHasRoomForSilentVideoOfOnePictureASegment(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encode(t, c.RTMPURL, "s=160x90:r=0.5", withoutSound)
	p := openPlayer(t, c.WatchURL)
	p.await("five segments", func(s playerState) bool { return s.Verified >= 5 })
	buffered := `((b) => b.length > 0 && b.end(b.length - 1) - b.start(0) >= 4)(` + theVideo + `.buffered)`
	require.Equal(t, "true", p.eval(buffered), "the pictures were pushed together")
	eventually(t, "the slides to play", func() bool { return p.eval(theVideo+`.currentTime > 7`) == "true" })
	require.Equal(t, "1", p.eval(theVideo+`.played.length`), "it leapt over a slide's time")
}
