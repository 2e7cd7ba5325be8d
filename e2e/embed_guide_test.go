package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// fromManual returns what a pattern's group matches in a task's page.
func fromManual(t *testing.T, task, pattern string) string {
	text, err := os.ReadFile("../docs/tasks/" + task + ".md")
	require.NoError(t, err)
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	require.NotNil(t, match, pattern)
	return string(match[1])
}

func TestTheGuideToEmbeddingLeadsToAPageThatPlays(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	d := startDev(t, dir+"/.tombola", nil, "--engine", "builtin")
	eventually(t, "ten seconds of a recording", func() bool {
		recordings := backend{t, d.API.URL, d.API.Token}.call(200, "GET /v1/channels/demo/recordings")["recordings"].([]any)
		return len(recordings) > 0 && recordings[0].(object)["duration_seconds"].(float64) >= 10
	})
	const firstBlock = "(?s)```sh\n(.*?)```"
	steps := exec.CommandContext(bounded(t), "bash", "-ec",
		fromManual(t, "use-the-api", firstBlock)+fromManual(t, "use-the-api", `(call\(\).*\n)`)+fromManual(t, "embed-the-player", firstBlock))
	steps.Dir = dir
	runProgram(t, steps).ok()

	p := page{t, openBrowser(t, serveSite(t, dir))}
	p.shows("#directory", `^The test card, since \d{4}-`)
	p.matches(`directory.querySelector("img").naturalWidth`, "^320$")
	p.matches("[live.status.state, past.status.state]", "^playing,ready$")
	p.do(chromedp.EmulateViewport(640, 1000))
	p.photograph("embed-guide")

	t.Log("each player takes only its own clicks and keys")
	var x, y float64
	_, err := fmt.Sscanf(p.eval("[past.offsetLeft + 300, past.offsetTop + 150]"), "%f,%f", &x, &y)
	require.NoError(t, err)
	p.do(chromedp.MouseClickXY(x, y))
	p.matches("[live.status.state, past.status.state, past.status.liveness?.text]", "^playing,playing,Recorded")
	p.matches("past.status.onScreen.recorded.number > 1", "true")
	p.do(chromedp.KeyEvent("k"))
	p.matches("[live.status.state, past.status.state]", "^playing,paused$")

	t.Log("one that is moved plays on, and one that is removed lets go of its video")
	source := p.eval("live.video.currentSrc")
	p.eval("document.body.append(live), (window.removed = past).remove()")
	p.matches("[live.status.state, removed.video.buffered.length]", "^playing,0$")
	require.Equal(t, source, p.eval("live.video.currentSrc"))
	d.end(syscall.SIGINT)
}
