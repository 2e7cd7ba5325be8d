package e2e

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGoLiveAtTheMomentOfAListingGoesAllTheWay(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	c := n.createChannel("news")
	encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	p.pause()
	p.shows("#liveness", `^\d+ s behind live$`)

	// It presses as the player asks for a segment, which is then listed and not yet in hand.
	p.eval(`((player, video, fetch) => window.fetch = (url, options) => {
		if (String(url).endsWith(".ts")) {
			window.fetch = fetch;
			const live = Math.min(player.status.seekable.end, video.buffered.end(video.buffered.length - 1) - 1);
			player.goLive();
			window.short = live - video.currentTime;
		}
		return fetch(url, options);
	})(` + thePlayer + `, ` + theVideo + `, fetch)`)
	p.matches("window.short", `\d`)
	short, err := strconv.ParseFloat(p.eval("short"), 64)
	require.NoError(t, err)
	require.Less(t, short, 1.0, "the seconds by which it fell short of live")
}

func TestThePictureNeverStepsBackWhenAStallEnds(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, oneWaySpec)
	c, gateway := n.createChannel("newsroom", "--low-latency", "--check-percent=5", "--ladder", "240p:240:400"), n.Gateways[0].URL()
	encode(t, c.RTMPURL, "s=160x90:r=30", withSound)
	link, meddler := meddlingProxy(t, gateway, "/hls/")
	delayParts := meddlingWhere(t, gateway, func(r *http.Request) http.HandlerFunc {
		if part, _ := parsePartRequest(r); part.index == 2 {
			time.Sleep(1300 * time.Millisecond)
		} else if part.index > 2 {
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})
	p := openPlayer(t, "about:blank")
	for range 4 { // A player that has stalled keeps further back.
		p.open(link + "/watch/newsroom")
		p.verifiesNext("12345")
		p.eval(`((video) => {
			let shown = 0;
			window.stepsBack = [];
			const {get, set} = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "currentTime");
			Object.defineProperty(video, "currentTime", {get, set(time) {
				if (time < shown && shown - video.currentTime < 0.25) stepsBack.push(shown + " to " + time);
				set.call(video, time);
			}});
			video.requestVideoFrameCallback(function note(_, {mediaTime}) {
				shown = mediaTime;
				video.requestVideoFrameCallback(note);
			});
		})(` + theVideo + `)`)
		meddler.Store(delayParts)
		p.verifiesNext("2.*2..|W")
		meddler.Store(nil)
		p.verifiesNext("..")
		require.Empty(t, p.eval("stepsBack"), "it sought to before the picture on screen")
	}
}
