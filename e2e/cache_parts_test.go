package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

var preloadHint = regexp.MustCompile(`TYPE=PART,URI="(240p/(\d+)\.(\d)\.ts)"`)

// followHints asks for each part before it exists, and then for the playlist that lists it. It returns the parts that it got.
func (c cache) followHints(folder string, count int) (parts []string) {
	for text := c.get(folder + "240p.ll.m3u8"); len(parts) < count; {
		hint := preloadHint.FindStringSubmatch(text)
		if !assert.NotNil(c.t, hint, text) {
			break
		}
		part := c.get(folder + hint[1])
		text = c.get(fmt.Sprintf("%s240p.ll.m3u8?_HLS_msn=%s&_HLS_part=%s", folder, hint[2], hint[3]))
		listed := regexp.MustCompile(`\d,URI="` + hint[1] + `"(,INDEPENDENT=YES)?\n`).MatchString(text)
		if assert.Equal(c.t, listed, strings.HasPrefix(part, "200 "), "%s gave %.60q, and then came %s", hint[1], part, text); listed {
			parts = append(parts, hint[1])
		}
	}
	return parts
}

func (n *network) partsServed() (sum int) {
	for _, g := range n.Gateways {
		_, metrics := httpGet(n.t, g.OpsURL()+"/metrics")
		count, _ := strconv.Atoi(string(regexp.MustCompile(`served_total{kind="part"} (\d+)`).FindSubmatch(metrics)[1]))
		sum += count
	}
	return sum
}

func TestEachPartLeavesAGatewayOnceForAllViewersOfTheCache(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	api, cdn := n.serveAPI(), startCache(t, cacheAddress(), n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[2].URL())
	c := n.createChannel("club", "--ladder", "240p:240:400")
	require.NotContains(t, api.call(200, "GET /v1/channels/club"), "low_latency_url")
	require.Regexp(t, "/hls/club/index.ll.m3u8$", api.call(200, `PATCH /v1/channels/club {"low_latency": true, "check_percent": 5}`)["low_latency_url"])
	playFilm(t, 0, 70, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 2)

	watch := func(folder func() string) {
		var viewers sync.WaitGroup
		var distinct sync.Map
		served := n.partsServed()
		for range 20 {
			own := folder()
			viewers.Go(func() {
				for _, part := range cdn.followHints(own, 14) {
					distinct.Store(part, true)
				}
			})
		}
		viewers.Wait()
		for range distinct.Range {
			served++
		}
		require.Equal(t, served, n.partsServed())
	}
	watch(func() string { return "/hls/club/" })

	api.call(200, `PATCH /v1/channels/club {"playback_policy": "signed"}`)
	seconds := 600
	newToken := func() object {
		seconds++
		return api.call(201, fmt.Sprintf(`POST /v1/playback-tokens {"channel": "club", "seconds": %d}`, seconds))
	}
	withNewToken := func() string { return fmt.Sprint("/t/", newToken()["token"], "/hls/club/") }
	watch(withNewToken)
	for _, file := range append(cdn.followHints(withNewToken(), 1), "240p.ll.m3u8") {
		require.Regexp(t, "^403", cdn.get("/hls/club/"+file))
		require.Regexp(t, "^403", cdn.get("/t/forged/hls/club/"+file))
	}

	require.Regexp(t, `club 240p +parts: \d`, n.tombola("verify", newToken()["low_latency_url"].(string)).ok())
	require.Regexp(t, `Low latency +[1-9]\d* of \d+ segments in parts`, n.tombola("channel", "health", "club").ok())
}

func TestTheCacheGivesARevokedTokenNoPartThatItHadAskedForAhead(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	api, cdn := n.serveAPI(), startCache(t, cacheAddress(), n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[2].URL())
	c := n.createChannel("club", "--ladder", "240p:240:400")
	api.call(200, `PATCH /v1/channels/club {"low_latency": true, "check_percent": 5}`)
	playFilm(t, 0, 40, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 2)
	api.call(200, `PATCH /v1/channels/club {"playback_policy": "signed"}`)
	newToken := func() any {
		return api.call(201, `POST /v1/playback-tokens {"channel": "club", "seconds": 600}`)["token"]
	}
	good, bad := newToken(), newToken()
	var hint []string
	eventually(t, "a segment's start", func() bool { // The cache's playlist may be a second old.
		_, playlist := httpGet(t, fmt.Sprint(n.Gateways[0].URL(), "/t/", good, "/hls/club/240p.ll.m3u8"))
		hint = preloadHint.FindStringSubmatch(string(playlist))
		return hint != nil && (hint[3] == "1" || hint[3] == "2")
	})
	position, _ := strconv.Atoi(hint[2])
	answers := map[any]chan string{good: make(chan string, 1), bad: make(chan string, 1)}
	for _, token := range []any{good, bad} { // The second waits for the first's fetch.
		go func() { answers[token] <- cdn.get(fmt.Sprintf("/t/%s/hls/club/240p/%d.3.ts", token, position+1)) }()
		time.Sleep(150 * time.Millisecond)
	}
	api.call(200, fmt.Sprintf(`POST /v1/channels/club/revoked-tokens {"token": %q}`, bad))
	require.Empty(t, answers[good], "the part must come after the revocation")
	require.Equal(t, []string{"200", "403"}, []string{(<-answers[good])[:3], (<-answers[bad])[:3]})
}

func TestHealthSaysWhyALowLatencyChannelGetsWholeSegments(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	g := n.Gateways[0]
	b := n.lowLatencyBroadcaster("news", g)
	b.push(b.next())
	require.Contains(t, n.tombola("channel", "health", "news").ok(), "no parts, since it came all at once")
	n.tombola("verify", beside(g.PlaylistURL("news"), "index.ll.m3u8"), "--segments", "1").ok()
}
