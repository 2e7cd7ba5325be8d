package e2e

import (
	"image/color"
	"image/jpeg"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// filmSecond fetches a thumbnail of playFilm's film, and returns the second that it shows.
func filmSecond(at cache, path string, width int) int {
	at.t.Helper()
	body, ok := strings.CutPrefix(at.get(path), "200 ")
	require.True(at.t, ok, "%s: %.200s", path, body)
	picture, err := jpeg.Decode(strings.NewReader(body))
	require.NoError(at.t, err)
	require.Equal(at.t, []int{width, width * 9 / 16}, []int{picture.Bounds().Dx(), picture.Bounds().Dy()})
	luma := 16 + float64(color.GrayModel.Convert(picture.At(50, 50)).(color.Gray).Y)*219/255
	return int(math.Round((luma - 20) / 3))
}

func TestThumbnailsShowTheirMomentAndObeyTokensAndTakedowns(t *testing.T) {
	t.Parallel()
	spec := usualWindowSpec
	spec.Recorders, spec.Engine = 2, engine.FFmpeg
	n := startRecordingNetwork(t, spec)
	api, gateway := n.serveAPI(), cache{t: t, url: n.Gateways[0].URL(), client: http.DefaultClient}
	shipped := startCache(t, cacheAddress(), gateway.url, gateway.url, gateway.url)
	ways := []cache{gateway, shipped, startPlainCache(t, gateway.url)}
	pathOf := func(url any) string { return strings.TrimPrefix(url.(string), gateway.url) }
	news := api.call(201, `POST /v1/channels {"account": "demo", "name": "news", "ladder": ["240p:240:400"]}`)
	club := n.createChannel("club", "--recording", "automatic", "--playback-policy", "signed", "--ladder", "240p:240:400")
	live := pathOf(news["thumbnail_url"])
	require.Regexp(t, "^404 .*not on air", gateway.get(live))
	playFilm(t, 0, 70, "-f", "flv", news["rtmp_url"].(string), "-c", "copy", "-f", "flv", club.RTMPURL)

	t.Log("a public channel that is not recorded")
	awaitSegments(t, channel{PlaylistURL: news["playlist_url"].(string)}, 5)
	for _, way := range ways {
		require.GreaterOrEqual(t, filmSecond(way, live, 320), 8)
		require.GreaterOrEqual(t, filmSecond(way, "/hls/news/thumbnail-640.jpg", 640), 8)
	}
	requireAnswers(t, "^400 ", ways, "/hls/news/", []string{"thumbnail-9000.jpg", "thumbnail-at-2.jpg"}, "bad names")

	t.Log("a private channel, its recording and a clip")
	past := n.awaitNewestRecording("club", func(r manage.Recording) bool { return r.Segments >= 5 })
	clip := api.call(201, `POST /v1/clips {"recording": "`+past.ID+`", "start": 4, "end": 10}`)
	token := api.call(201, `POST /v1/playback-tokens {"channel": "club", "seconds": 600}`)
	withToken := "/t/" + token["token"].(string)
	private := []string{"/hls/club/thumbnail.jpg", pathOf(past.Thumbnail), "/vod/" + past.ID + "/thumbnail-160-at-3.jpg", pathOf(clip["thumbnail_url"])}
	for _, way := range ways {
		require.GreaterOrEqual(t, filmSecond(way, pathOf(token["thumbnail_url"]), 320), 8)
		require.GreaterOrEqual(t, filmSecond(way, withToken+private[1], 320), 4)
		require.Equal(t, 2, filmSecond(way, withToken+private[2], 160))
		require.Equal(t, 6, filmSecond(way, withToken+private[3], 320))
	}
	requireAnswers(t, "^403 not authorised", ways, "", private, "no token")

	p := openPlayer(t, n.startConsole())
	p.openTable("channels")
	p.do(chromedp.Click(`#rows a[href*="channel=news"]`))
	p.matches(`document.querySelector("#channel-picture:not([hidden])")?.naturalWidth`, "^320$")
	p.photograph("console-thumbnail")

	n.Recorders[0].Kill()
	filmSecond(gateway, "/hls/news/thumbnail-1280.jpg", 1280)
	api.call(204, "DELETE /v1/clips/"+clip["id"].(string))
	eventually(t, "the clip's to go", func() bool { return strings.HasPrefix(gateway.get(withToken+private[3]), "404") })
	api.call(200, "POST /v1/accounts/demo/suspend")
	for _, path := range []string{live, withToken + private[0], withToken + private[2]} {
		for _, way := range ways {
			eventually(t, "the takedown", func() bool { return strings.HasPrefix(way.get(path), "404") })
		}
	}
}
