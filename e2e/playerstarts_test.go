package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestPlayerTakesNoSeekOfItsOwnForTheViewersPause(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom")
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	first := p.playsOn("at first")
	// Now and then, Chromium counts a seek before the start as played. Here it always does, and the start waits for the test.
	p.eval(fmt.Sprintf(`((video) => {
		Object.defineProperties(video, {played: {value: {length: 1}}, autoplay: {writable: true}}).removeAttribute("autoplay");
		video.addEventListener("seeked", () => window.sought = video.paused);
	})(%s)`, theVideo))

	encoder.Kill()
	encoder = encode(t, c.RTMPURL, smallPicture, withoutSound)
	p.await("a new session", func(s playerState) bool { return s.Source != first.Source && s.Source != "" })
	p.matches(theVideo+".readyState", "[34]")
	p.eval(theVideo + ".currentTime += 0.1")
	p.matches("window.sought", "true")

	// The next session starts by itself, unless this one was taken to be paused.
	p.eval("delete " + theVideo + ".autoplay")
	encoder.Kill()
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.matches(theVideo+".webkitAudioDecodedByteCount > 0 && !"+theVideo+".paused", "true")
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
