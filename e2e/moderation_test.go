package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

// submit fills in a form's one field, and presses its button.
func (p page) submit(form, text string) {
	p.t.Helper()
	p.eval(fmt.Sprintf("document.querySelector(%q).value = %q", form+" input", text))
	p.click(form + " button:enabled")
}

// post makes a call as the console's own page does, and returns its status.
func (p page) post(path string) string {
	p.eval(fmt.Sprintf(`window.answer = "", fetch("/api/%s", {
		method: "POST", body: '{"reason": "by hand"}',
		headers: { "Tombola-Console": localStorage.getItem("tombola-moderator") ?? localStorage.getItem("tombola-console") },
	}).then(async (r) => { window.answer = r.status + " " + await r.text(); })`, path))
	p.matches("answer", ".")
	return p.eval("answer")
}

func TestAModeratorSuspendsReviewsAndResumesInTheConsole(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Recorders: 1})
	root, ways := n.serveAPI(), n.everyWay()
	news := n.createChannel("news", "--recording", "automatic", "--allowed-origins", "https://example.com")
	n.createChannel("news-2")
	playFilm(t, 0, 100, "-f", "flv", news.RTMPURL)
	evidence := n.awaitNewestRecording("news", func(r manage.Recording) bool { return r.Segments >= 2 })
	alice, reader := n.newToken("alice", "read,moderate"), n.newToken("reader", "read")
	link, log := n.startLogged("console", "--moderation")
	base, _, _ := strings.Cut(link, "#")

	p := page{t, openBrowser(t, link)}
	p.shows("#rows", "news-2")
	require.Regexp(t, "^403 sign in", p.post("channels/news/suspend"), "the console's link alone")
	p.click("#sign-in summary")
	p.submit("#sign-in", reader)
	p.shows("#sign-in output", "needs the scopes read and moderate")
	p.submit("#sign-in", alice)
	p.shows("#signed-in", "^Moderating as alice")

	p.do(chromedp.SendKeys(chromedp.CSS("#search"), "https://cdn.example.net/watch/"+evidence.ID+"?t=30"))
	p.shows("#rows", `^news live [^↗]*↗$`)
	p.click(`#rows a[href="#channel=news"]`)
	p.shows("#channel-audience", "Allowed sites 1 https://example.com")
	p.submit("#moderate", "<b>spam</b> & worse")
	p.shows("#channel-moderations", "suspended by alice <b>spam</b> & worse$")
	p.shows("#channel-broadcasts", `broadcast 1 It lasted .* suspended .* 160×90 at 30 frames`)
	p.photograph("console-moderation")
	require.Equal(t, "suspended", root.call(200, "GET /v1/channels/news")["state"])
	require.Subset(t, root.list("channels/news/moderations", "moderations")[0], object{"action": "suspend", "by": "alice", "reason": "<b>spam</b> & worse"})
	require.Contains(t, readText(t, log), `moderation moderator=alice channel=news suspended=true reason="<b>spam</b> & worse"`)

	t.Run("only a moderator plays the evidence", func(t *testing.T) {
		p := page{t, p.tab}
		p.eval(`window.open = () => (window.opened = { location: {} })`)
		p.click("#channel-recordings a")
		p.matches("opened.location.href", "/watch/"+evidence.ID+`\?token=`)
		player := page{t, openBrowser(t, p.eval("opened.location.href"))}
		player.matches(`(document.querySelector("video") ?? document.querySelector("tombola-player")?.video)?.currentTime > 1`, "true")

		review := root.call(201, `POST /v1/channels/news/review-tokens {"seconds": 600}`)["token"].(string)
		viewer := root.call(201, `POST /v1/playback-tokens {"channel": "news", "seconds": 600}`)["token"].(string)
		folder, files := "/vod/"+evidence.ID+"/", []string{"index.m3u8", "240p.m3u8", "0.proof"}
		requireAnswers(t, "^200 ", ways, "/t/"+review+folder, files, "a moderator")
		for _, prefix := range []string{"/t/" + viewer, ""} {
			requireAnswers(t, "^404 ", ways, prefix+folder, files, "a viewer, though the cache has them")
		}
		n.tombola("playback", "token", "news", "--review", "--key", n.AccountKey("demo")).fails(1, "only staff")
	})

	t.Run("another site cannot act for the moderator", func(t *testing.T) {
		p := page{t, p.tab}
		pageKey := p.eval(`localStorage.getItem("tombola-moderator")`)
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `<!doctype html><form method="post" enctype="text/plain" action="%sapi/channels/news/resume"><input name='{"reason":"' value='"}'><button>Win</button></form>`, base)
		}))
		defer other.Close()
		p.do(chromedp.Navigate(other.URL)) // It is on the same host, so the browser sends the cookie.
		p.eval(fmt.Sprintf(`window.answer = "", fetch("%sapi/channels/news/resume", {
			method: "POST", credentials: "include", body: '{"reason": "x"}', headers: { "Tombola-Console": %q },
		}).then(({ status }) => { answer = status; }, () => { answer = "blocked"; })`, base, pageKey))
		p.matches("answer", "^blocked$")
		p.click("button")
		p.shows("body", "only the console's own page may call it")
		require.Equal(t, "suspended", root.call(200, "GET /v1/channels/news")["state"])
	})

	p.do(chromedp.Navigate(base + "#channel=news"))
	p.shows("#moderate [value=resume]:enabled", "^Resume$")
	p.eval(`document.querySelector("#moderate input").value = "appeal upheld"`)
	p.click("#moderate [value=resume]")
	p.shows("#channel-moderations", "^[^,]*, resumed by alice appeal upheld")
	n.tombola("channel", "suspend", "news-2", "--reason", "again").ok()
	require.Regexp(t, `suspend +admin +"again"`, n.tombola("channel", "moderations", "news-2").ok())

	n.tombola("token", "revoke", "alice").ok()
	require.Regexp(t, "^40[13] ", p.post("channels/news/suspend"))
	p.matches(`["sign-in", "moderate"].map((id) => document.getElementById(id).hidden)`, "^false,true$")

	readOnly, _ := n.startLogged("console")
	p.do(chromedp.Navigate(readOnly))
	p.shows("#rows", "news-2")
	require.Equal(t, "true", p.eval(`document.getElementById("sign-in").hidden`))
	p.eval(fmt.Sprintf(`localStorage.setItem("tombola-moderator", %q)`, root.token))
	require.Regexp(t, "^403 this console is read-only", p.post("moderator"))
	p.eval(`localStorage.removeItem("tombola-moderator")`)
	require.Regexp(t, "^403 this console is read-only", p.post("channels/news/suspend"))
	require.NotEqual(t, "suspended", root.call(200, "GET /v1/channels/news")["state"])
}

func TestTheConsoleNeverResumesForAModeratorWhoMeansToSuspend(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	root := n.serveAPI()
	n.createChannel("news")
	n.createChannel("talk")
	link, _ := n.startLogged("console", "--moderation")
	p := page{t, openBrowser(t, link)}
	p.shows("#rows", "talk")
	p.click("#sign-in summary")
	p.submit("#sign-in", n.newToken("alice", "read,moderate"))
	p.shows("#signed-in", "^Moderating as alice")
	typeReason := func(channel, keys string) {
		p.eval(fmt.Sprintf("location.hash = %q", "#channel="+channel))
		p.shows("#channel-moderations", "^(None|Its account is suspended)$")
		p.do(chromedp.SendKeys(chromedp.CSS("#moderate input"), keys))
	}

	typeReason("news", "spam")
	n.tombola("channel", "suspend", "news", "--reason", "first").ok()
	p.shows("#channel-moderations", "suspended by admin first")
	p.do(chromedp.SendKeys(chromedp.CSS("#moderate input"), "\r"))
	p.shows("#moderate output", ".")
	require.Equal(t, "suspended", root.call(200, "GET /v1/channels/news")["state"], "another moderator was first")

	root.call(200, "POST /v1/accounts/demo/suspend")
	typeReason("talk", "abuse")
	require.Equal(t, "Suspend", p.eval(`[...document.querySelectorAll("#moderate button:enabled")].map((b) => b.textContent).join()`))
	p.click("#moderate button:enabled")
	p.shows("#channel-moderations", "^[^,]*, suspended by alice abuse$")
	root.call(200, "POST /v1/accounts/demo/resume")
	require.Equal(t, "suspended", root.call(200, "GET /v1/channels/talk")["state"])
}
