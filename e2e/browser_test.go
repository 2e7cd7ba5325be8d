package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// openBrowser starts a browser that ends with the test. chromedp turns its sandbox off only for root.
func openBrowser(t *testing.T, address string, options ...chromedp.ExecAllocatorOption) context.Context {
	// Without them, the player would load its libraries from another host.
	libraries, _ := filepath.Glob("../web/lib/hls.js@*")
	require.NotEmpty(t, libraries, "this test needs `npm ci && npm run libraries` in web/")
	chromium, err := exec.LookPath("chromium")
	require.NoError(t, err)
	options = append(options, chromedp.ExecPath(chromium), chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	tab, cancel := chromedp.NewContext(context.Background(), chromedp.WithAllocatorOptions(options...))
	t.Cleanup(cancel)
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(1280, 720), chromedp.Navigate(address)))
	return tab
}

// A page is a tab of a headless Chromium.
type page struct {
	t   *testing.T
	tab context.Context
}

func (p page) do(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.tab, testTimeout)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, actions...))
}

// eval returns a script's result as text.
func (p page) eval(script string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.tab, chromedp.Evaluate[string]("String("+script+")"))
	require.NoError(p.t, err)
	return text
}

// matches waits until a script's result, with its white space collapsed, matches.
func (p page) matches(script, pattern string) {
	p.t.Helper()
	var text string
	defer func() {
		if p.t.Failed() {
			p.t.Logf("%s is %.500q", script, text)
		}
	}()
	eventually(p.t, pattern, func() bool {
		text = strings.Join(strings.Fields(p.eval(script)), " ")
		return regexp.MustCompile(pattern).MatchString(text)
	})
}

func (p page) shows(selector, pattern string) {
	p.t.Helper()
	p.matches(fmt.Sprintf("document.querySelector(%q)?.innerText", selector), pattern)
}

func (p page) click(selector string) {
	p.t.Helper()
	p.do(chromedp.Click(chromedp.CSS(selector)))
}

var screenshots = flag.String("screenshots", "", "a folder for pictures of the console and the player")

// photograph saves what the page shows, if the flag asks for that.
func (p page) photograph(name string) {
	p.t.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(p.tab, chromedp.CaptureScreenshot())
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600))
}
