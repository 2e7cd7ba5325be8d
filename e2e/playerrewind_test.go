package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var onAPhone = chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch)

func startNetworkToRewind(t *testing.T) *network {
	spec := usualWindowSpec
	spec.Recorders = 1
	n := startNetwork(t, spec)
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	return n
}

// seek moves the timeline as a key or a screen reader does.
func (p *player) seek(seconds int) {
	p.eval(fmt.Sprintf(`((timeline) => (timeline.value = %d, timeline.dispatchEvent(new Event("input"))))(document.getElementById("timeline"))`, seconds))
}

// onTimeline returns the point that is this share along it.
func (p *player) onTimeline(share float64) (x, y float64) {
	point := p.eval(fmt.Sprintf(`((r) => [r.x + %f * r.width, r.y + r.height / 2])(document.getElementById("timeline").getBoundingClientRect())`, share))
	_, err := fmt.Sscanf(point, "%f,%f", &x, &y)
	require.NoError(p.t, err)
	return x, y
}

// playsBetween waits until the video moves within these positions.
func (p *player) playsBetween(first, last proof.Position) playerState {
	p.t.Helper()
	return p.await(fmt.Sprint("positions ", first, " to ", last), func(s playerState) bool {
		return s.State == "Playing, verified" && s.Position >= first && s.Position <= last
	})
}

func TestPlayerRewindsAPrivateChannelThroughTheCacheAndGoesBackToLive(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	origin := n.Gateways[0].URL()
	cdn := startCache(t, cacheAddress(), origin, origin, origin)
	encodeClip(t, n.createChannel("club", "--playback-policy", "signed", "--recording", "automatic").RTMPURL)
	subscriber := n.tokenForClub()
	awaitSegments(t, subscriber.channel, 10) // The first have then left the live playlist.

	p := &player{page{t, openBrowser(t, cdn.url+"/watch/club?token="+subscriber.Token, chromedp.IgnoreCertErrors)}}
	p.shows("#liveness", "^Live, ")
	p.shows("#clock", `^0:[1-5]\d$`)
	p.photograph("live-recorded")
	x, y := p.onTimeline(0.01)
	p.do(chromedp.KeyEvent("m"), chromedp.MouseClickXY(x, y)) // Any key brings the controls back.
	p.playsBetween(0, 1)
	p.shows("#liveness", `^Recorded, \d+ s behind live$`)
	p.shows("#recorder-note", "^recorder-1 signed that proof as number")
	p.playsBetween(2, 3)
	p.photograph("rewound")
	moment := regexp.MustCompile(`/watch/(club\.\w+)#t=\d$`).FindStringSubmatch(p.eval(`document.getElementById("moment").href`))
	require.NotNil(t, moment, "the link names the recording and the second, and not the token")
	p.click("#go-live")
	p.shows("#liveness", "^Live, ")
	require.Zero(t, p.playsBetween(10, 1000).Refused)

	t.Log("on a phone")
	p.do(onAPhone, chromedp.Reload())
	p.shows("#clock", `^\d:\d\d$`)
	p.pause()
	require.Equal(t, "play,mute,timeline,moment,quality,full-screen", p.tappable())
	p.do(chromedp.TapXY(p.onTimeline(0.01)))
	p.await("the first picture", func(s playerState) bool { return s.Position == 0 && s.State == "Paused" })
	p.photograph("phone-rewound")
	p.tap("#play")
	p.playsBetween(1, 2)
	p.tap("#go-live")
	p.shows("#liveness", "^Live, ")

	t.Log("the link, with a token for that recording alone")
	id := moment[1]
	buyer := n.tokenForClub("--recording", id)
	p.do(chromedp.Navigate(buyer.WatchURL + "#t=13"))
	p.playsBetween(6, 7)
	p.do(chromedp.Navigate(cdn.url + "/watch/" + id))
	p.shows("#state", "^Not authorised$")

	ways := []cache{{t: t, url: origin, client: http.DefaultClient}, cdn, startPlainCache(t, origin)}
	files := []string{"index.m3u8", "240p.m3u8", "manifest", "0-1.page", "0.proof", "240p/0.ts"}
	requireAnswers(t, "^200", ways, "/t/"+buyer.Token+"/vod/"+id+"/", files, "with its token")
	requireAnswers(t, "^403", ways, "/vod/"+id+"/", files, "with none")
	another := n.tokenForClub("--recording", id[:len(id)-1]+"x")
	requireAnswers(t, "^403", ways, "/t/"+another.Token+"/vod/"+id+"/", files, "with another recording's")
	requireAnswers(t, "^403", ways, "/t/"+buyer.Token+"/", []string{"hls/club/240p.m3u8", "vod/club/current.json"}, "it opens nothing else")
}

// storePastBroadcast creates a channel, and writes a recording of so many segments into the recorders' store. Its positions begin at 1000.
func (n *network) storePastBroadcast(name string, segments int, gapsAt ...int) (id string) {
	t := n.t
	n.createChannel(name, "--recording", "automatic")
	listed, err := n.Admin.ListChannels(bounded(t), &tombolav1.ListChannelsRequest{Name: name})
	require.NoError(t, err)
	networkKey, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	recorder, err := identity.Load(n.Recorders[0].KeyFile())
	require.NoError(t, err)
	store, err := recording.Open(n.Recordings(), recording.Credentials{})
	require.NoError(t, err)
	_, err = store.Claim(bounded(t), n.Network.Key)
	require.NoError(t, err)
	video, err := os.ReadFile(samples.Encode(t, "bars.ts", "-f lavfi -i smptebars=s=320x180:r=10 -t 2 -c:v libx264 -bf 0 -pix_fmt yuv420p"))
	require.NoError(t, err)
	signers := prooftest.NewSigners()
	signers.Network = networkKey.Signer

	ref := recording.Ref{Channel: recording.Channel{Account: "demo", Name: name, CreationID: listed.Channels[0].CreationId}, Number: 1}
	draft := recording.Begin(ref, false).Draft()
	draft.AddRungs(proof.DefaultLadder()[:1])
	rendition := playview.Rendition{Name: "720p", Hash: proof.Sum(video), Bytes: uint32(len(video)), Width: 320, Height: 180, Codecs: "avc1.64001f"}
	for i := range segments {
		e := recording.Entry{Cursor: recording.Cursor{Position: proof.Position(1000 + i)}, DurationMs: 2000, Discontinuity: true}
		if slices.Contains(gapsAt, i) {
			e.Gap = proof.GapListed
		}
		proved := canon.Marshal(signers.Prove(name, e.Position, false, video))
		e.Listing = playview.Listing{Renditions: []playview.Rendition{rendition}, Proof: proof.Sum(proved), Time: prooftest.Time + 2000*uint64(i)}
		draft.Add(e, 0, map[proof.Hash][]byte{rendition.Hash: video, e.Listing.Proof: proved})
	}
	pack := draft.Sign(n.Network.Key, recorder, true)
	require.NoError(t, store.Write(bounded(t), pack))
	return pack.Manifest.ID
}

func TestPlayerOpensAndSeeksInTwelveHoursWithAFewSmallRequests(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	address := n.Gateways[0].URL() + "/watch/" + n.storePastBroadcast("marathon", 12*1800)
	p := openPlayer(t, address+"#t=7h0m21s")
	p.playsBetween(1000+7*1800+10, 1000+7*1800+12)
	t.Logf("it played %s ms after the page was opened", p.eval("Math.round(performance.now())"))
	p.matches(`document.getElementById("timeline").ariaValueText`, `^7:00:[2-5]\d of 12:00:00$`)
	p.shows("#liveness", `^Recorded \w+ \d+, \d{4}`)
	p.photograph("past-broadcast")

	for _, seconds := range []int{40_001, 13, 21_600, 511, 30_000} {
		began, position := time.Now(), proof.Position(1000+seconds/2)
		p.seek(seconds)
		p.playsBetween(position, position+1)
		t.Logf("a seek took %s", time.Since(began))
	}
	const indexBytes = `performance.getEntriesByType("resource").filter((r) => /\/vod\/.*(m3u8|manifest|page)$/.test(r.name)).reduce((sum, r) => sum + r.decodedBodySize, 0)`
	loaded, err := strconv.Atoi(p.eval(indexBytes))
	require.NoError(t, err)
	require.Less(t, loaded, 200_000, "a rendition's playlist alone has over 700,000 bytes")

	p.do(onAPhone)
	p.seek(43_197)
	p.shows("#state", "^The recording has ended$")
	p.photograph("phone-past-broadcast")
	require.Equal(t, "true", p.eval(`document.getElementById("go-live").hidden`))
	p.tap("#play")
	require.Zero(t, p.playsBetween(1000, 1001).Refused)

	f := openFirefox(t, address+"#t=3600")
	eventually(t, "Firefox to play from an hour in", func() bool { return f.playerState().Position > 1000+1800 })
	p.do(chromedp.Navigate(n.Gateways[0].URL() + "/watch/marathon." + strings.Repeat("0", 24)))
	p.shows("#state", "^No such recording$")
}

func TestPlayerRefusesARecordingThatACacheHasAlteredOrReordered(t *testing.T) {
	t.Parallel()
	n := startNetworkToRewind(t)
	id, other := n.storePastBroadcast("news", 300), n.storePastBroadcast("other", 300)

	// A cache flips a bit in what matches damaged, and fetches another path in place of what matches moved.
	type tampering struct{ damaged, moved, to string }
	var now atomic.Pointer[tampering]
	proxy := proxyTo(t, n.Gateways[0].URL())
	proxy.ModifyResponse = func(r *http.Response) error {
		data, err := io.ReadAll(r.Body)
		data = bytes.ReplaceAll(data, []byte("data-gateways"), []byte("data-withheld")) // Or the player would leave this cache.
		if suffix := now.Load().damaged; suffix != "" && strings.HasSuffix(r.Request.URL.Path, suffix) {
			data[len(data)-9] ^= 1
		}
		r.Body = io.NopCloser(bytes.NewReader(data))
		return err
	}
	cdn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if how := now.Load(); how.moved != "" {
			r.URL.Path = regexp.MustCompile(how.moved).ReplaceAllString(r.URL.Path, how.to)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(cdn.Close)
	p := openPlayer(t, "about:blank")
	for alert, how := range map[string]tampering{
		"the bytes are not the ones that the worker signed":   {damaged: ".ts"},
		"its page is not the one that the recorder signed":    {damaged: ".page"},
		"the manifest is not signed by its recorder":          {damaged: "/manifest"},
		"the manifest is another recording's":                 {moved: "/vod/" + id, to: "/vod/" + other},
		"not the one that the recorder signed for this place": {moved: `/\d+\.(ts|proof)$`, to: "/299.$1"},
	} {
		now.Store(&how)
		p.do(chromedp.Navigate(cdn.URL + "/watch/" + id))
		p.shows("#alert", alert)
		require.Zero(t, p.await("a refusal", func(s playerState) bool { return s.State == "Not verified" }).Verified, alert)
	}
}
