package publisher

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// TracksOnAir implements ingest.TrackFinder, by reading the channel's playlists as a viewer does. It finds none if they cannot be read in time.
func (r remote) TracksOnAir(ctx context.Context) (video, audio bool) {
	var index m3u8.Multivariant
	var rendition m3u8.Media
	if r.sender.readPlaylist(ctx, "index.m3u8", &index) != nil || r.sender.readPlaylist(ctx, index.Variants[0].URI, &rendition) != nil || rendition.Endlist {
		return false, false
	}
	for _, v := range index.Variants {
		video = video || v.Resolution != ""
		audio = audio || slices.ContainsFunc(v.Codecs, func(codec string) bool { return strings.HasPrefix(codec, "mp4a") })
	}
	return video, audio
}

func (s *Sender) readPlaylist(ctx context.Context, name string, into m3u8.Playlist) error {
	const maxBytes = 1 << 20
	s.mu.Lock()
	base := s.gateways[s.current].base
	s.mu.Unlock()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base+"/hls/"+s.channel+"/"+name, nil)
	if err != nil {
		return err
	}
	response, err := s.cfg.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("reading %s: %s", name, response.Status)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxBytes))
	if err != nil {
		return err
	}
	return into.Unmarshal(text)
}
