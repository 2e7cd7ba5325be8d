package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// A viewer is a browser that shows one player.
type viewer struct {
	server *server
	player player
	tab    context.Context
	close  context.CancelFunc
}

// startBrowsers comes before the camera, because a browser that starts takes the CPU from workers for seconds.
// The caller closes the viewers, even after an error.
func startBrowsers(ctx context.Context, servers []*server) (viewers []viewer, _ error) {
	for _, s := range servers {
		for _, p := range s.players {
			tab, closeBrowser := newBrowser(ctx)
			viewers = append(viewers, viewer{s, p, tab, closeBrowser})
			if err := chromedp.Do(tab, chromedp.EmulateViewport(640, 480)); err != nil {
				return viewers, err
			}
		}
	}
	return viewers, nil
}

// watch opens every player, and measures them all over the same time.
func watch(ctx context.Context, o options, viewers []viewer) ([]result, error) {
	pages := httptest.NewServer(http.FileServer(http.Dir("web")))
	defer pages.Close()
	// Viewers join a playlist that is full. A stock player's delay depends on where in a segment it joins, so that is left to chance.
	pace.Sleep(ctx, 12*time.Second)
	for _, v := range viewers {
		if err := v.server.await(ctx, v.server.hasPlaylist); err != nil {
			return nil, err
		}
		pace.Sleep(ctx, 2*time.Second+rand.N(2*time.Second))
		query := url.Values{"playlist": {v.server.playlistURL}, "buffer": {fmt.Sprint(v.player.bufferSeconds)}}
		if err := observe(v.tab, cmp.Or(v.player.pageURL, pages.URL+"/glass/?"+query.Encode())); err != nil {
			return nil, err
		}
	}

	from := time.Now().Add(o.warmUp)
	pace.Sleep(ctx, o.warmUp+o.duration)
	var results []result
	for _, v := range viewers {
		frames, err := chromedp.Run(v.tab, chromedp.Evaluate[[]frame]("shownFrames"))
		if err != nil {
			return nil, err
		}
		results = append(results, result{v.server.name, v.player.name, measure(frames, from, from.Add(o.duration))})
	}
	return results, nil
}

func (s *server) hasPlaylist(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.playlistURL, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", s.playlistURL, response.Status)
	}
	return nil
}

func newBrowser(ctx context.Context) (context.Context, context.CancelFunc) {
	return chromedp.NewContext(ctx, chromedp.WithAllocatorOptions(
		chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
	))
}

// observe opens a page, and has it record each frame that its video shows.
func observe(tab context.Context, address string) error {
	script, err := os.ReadFile("web/glass/observe.js")
	if err != nil {
		return err
	}
	if err := chromedp.Do(tab, chromedp.Navigate(address)); err != nil {
		return fmt.Errorf("opening %s: %w", address, err)
	}
	_, err = chromedp.Run(tab, chromedp.Evaluate[bool](string(script)+"true"))
	return err
}
