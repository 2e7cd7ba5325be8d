package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestPlayerTakesNoSeekForAPauseWhileTheTracksKeepChanging(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	first := p.playsOn("at first")
	p.eval(theVideo + `.addEventListener("loadedmetadata", ({target}) => (target.currentTime += 0.1, window.sought = true))`)

	encoder.Kill()
	n.tombola("channel", "end", "newsroom").ok() // An open playlist would keep its sound, as silence.
	encoder = encode(t, c.RTMPURL, smallPicture, withoutSound)
	p.await("a new buffer", func(s playerState) bool { return s.Source != first.Source && s.Source != "" })
	p.matches("window.sought", "true")

	encoder.Kill()
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.matches(theVideo+".webkitAudioDecodedByteCount > 0 && !"+theVideo+".paused", "true")
	p.playsOn("with sound again")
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
	const symptom = "the pictures were pushed together"
	if knownbug.Fails(t, symptom) {
		return
	}
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encode(t, c.RTMPURL, "s=160x90:r=0.5", withoutSound)
	p := openPlayer(t, c.WatchURL)
	p.await("five segments", func(s playerState) bool { return s.Verified >= 5 })
	buffered := `((b) => b.length > 0 && b.end(b.length - 1) - b.start(0) >= 4)(` + theVideo + `.buffered)`
	require.Equal(t, "true", p.eval(buffered), symptom)
}
