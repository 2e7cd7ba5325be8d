package e2e

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// A playback is what `tombola playback token` prints.
type playback struct {
	channel
	Token   string
	Expires time.Time
}

func (n *network) tokenForClub(flags ...string) (p playback) {
	n.t.Helper()
	n.tombola(append([]string{"playback", "token", "club", "--json"}, flags...)...).into(&p)
	return p
}

func TestStockPlayersAndVerifyPlayAPrivateChannelFromOneURL(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	c := n.createChannel("club", "--playback-policy", "signed")
	playFilm(t, 0, 70, "-f", "flv", c.RTMPURL)
	subscriber := n.tokenForClub()
	awaitSegments(t, subscriber.channel, 3)
	s := openStockPlayers(t)
	s.watch(subscriber.channel)
	s.reach(10)
	runProgram(t, exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-xerror", "-nostdin", "-i", subscriber.PlaylistURL, "-t", "8", "-f", "null", "-")).ok()
	require.Contains(t, n.tombola("verify", subscriber.PlaylistURL).ok(), "of club.")
	n.tombola("verify", c.PlaylistURL).fails(1, "not authorised")
}

func TestPlayerTakesANewTokenWithNoStallAndSaysWhenItHasNone(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("club", "--playback-policy", "signed")
	n.broadcastClip(c)
	p := openPlayer(t, c.WatchURL)
	p.shows("#state", "^Not authorised$")
	p.photograph("not-authorised")
	give := func(next playback) { p.eval(fmt.Sprintf("postMessage({tombolaToken: %q})", next.Token)) }

	p.do(chromedp.Navigate(n.tokenForClub().WatchURL))
	start := p.playsOn("with a token")
	p.eval(`(window.said = new Set(), setInterval(() => said.add(document.getElementById("state").textContent), 10))`)
	brief := n.tokenForClub("--seconds", "10")
	give(brief)
	p.await("a segment", func(s playerState) bool { return s.Verified > start.Verified })
	give(n.tokenForClub())
	time.Sleep(time.Until(brief.Expires))
	require.Equal(t, start.Source, p.playsOn("after the brief token has expired").Source)
	require.NotContains(t, p.eval("[...said]"), "Not authorised")
	require.Equal(t, "0", p.eval(`performance.getEntriesByType("resource").filter((r) => r.responseStatus === 403).length`))

	var listed struct {
		Keys []struct{ ID string } `json:"signing_keys"`
	}
	n.tombola("playback", "list-keys", "demo", "--json").into(&listed)
	n.tombola("playback", "revoke-key", "demo", listed.Keys[0].ID).ok()
	p.shows("#state", "^Not authorised$")
	give(n.tokenForClub())
	p.playsOn("with a token of the next key")

	// The console would open a new tab, where this test could not follow.
	p.do(chromedp.Navigate(n.startConsole()))
	p.openTable("channels")
	p.shows("#rows", "Watch private")
	p.eval("window.open = () => window")
	p.click("#rows [data-private]")
	eventually(t, "the watch page", func() bool {
		title, _ := chromedp.Run(p.tab, chromedp.Evaluate[string]("document.title"))
		return title == "club · Tombola"
	})
	p.shows("#state", "^Playing")
}
