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
	server, player string
	tab            context.Context
}

// watch opens every player, and measures them all over the same time.
func watch(ctx context.Context, o options, servers []*server) ([]result, error) {
	pages := httptest.NewServer(http.FileServer(http.Dir("web")))
	defer pages.Close()
	// Viewers join a playlist that is full. A stock player's delay depends on where in a segment it joins, so that is left to chance.
	pace.Sleep(ctx, 14*time.Second+rand.N(2*time.Second))
	var viewers []viewer
	for _, s := range servers {
		if err := s.await(ctx, s.hasPlaylist); err != nil {
			return nil, err
		}
		for _, p := range s.players {
			query := url.Values{"playlist": {s.playlistURL}, "buffer": {fmt.Sprint(p.bufferSeconds)}}
			tab, closeBrowser := newBrowser(ctx)
			defer closeBrowser()
			if err := observe(tab, cmp.Or(p.pageURL, pages.URL+"/glass/?"+query.Encode())); err != nil {
				return nil, err
			}
			viewers = append(viewers, viewer{s.name, p.name, tab})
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
		results = append(results, result{v.server, v.player, measure(frames, from, from.Add(o.duration))})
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
	if err := chromedp.Do(tab, chromedp.EmulateViewport(640, 480), chromedp.Navigate(address)); err != nil {
		return fmt.Errorf("opening %s: %w", address, err)
	}
	_, err = chromedp.Run(tab, chromedp.Evaluate[bool](string(script)+"true"))
	return err
}
