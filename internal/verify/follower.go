package verify

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// lastTime is early in the year 9999. JSON has no later times.
const lastTime = 253_370_764_800_000

// A follower checks one rendition.
type follower struct {
	Options
	channel  string
	playlist *url.URL
	// forChromium says that the playlist may list another rendition where its own is missing.
	forChromium bool
	// base is where the playlist last came from, and gaps has the URIs of the gaps that were found empty.
	base   *url.URL
	gaps   map[string]bool
	parts  map[listedPart]*passedPart
	result *Rendition
	// proofs has those of the listed segments, whose signatures have passed.
	proofs map[proof.Position]*proof.Proof
	// next is the first position not yet looked at, once started is set.
	next    proof.Position
	started bool
}

func (f *follower) follow(ctx context.Context) error {
	f.gaps, f.parts = map[string]bool{}, map[listedPart]*passedPart{}
	f.proofs = map[proof.Position]*proof.Proof{}
	for progress := time.Now(); ; {
		before := len(f.result.Segments)
		media, err := f.checkPlaylist(ctx)
		if errors.Is(err, errNoOlderProof) {
			media, err = f.checkPlaylist(ctx) // The segment may have left the playlist meanwhile.
		}
		if err != nil {
			return err
		}
		switch done := len(f.result.Segments); {
		case done == f.Segments:
			return nil
		case media.Endlist:
			return fmt.Errorf("%s: the broadcast has ended, with %d of %d segments checked", f.result.Name, done, f.Segments)
		case done > before:
			progress = time.Now()
		case time.Since(progress) > stallTimeout:
			return fmt.Errorf("%s: no segment was listed for %v, with %d of %d checked", f.result.Name, stallTimeout, done, f.Segments)
		default:
			if !pace.Sleep(ctx, askAgainAfter) {
				return ctx.Err()
			}
		}
	}
}

// checkPlaylist loads the playlist, and judges each of its lines.
func (f *follower) checkPlaylist(ctx context.Context) (*livePlaylist, error) {
	media, err := f.reload(ctx)
	if err != nil {
		return nil, err
	}
	if err := f.checkReports(media); err != nil {
		return nil, err
	}
	if err := f.checkAllParts(ctx, media); err != nil {
		return nil, err
	}
	if err := f.checkSegments(ctx, media); err != nil {
		return nil, err
	}
	return media, f.checkHint(ctx, media)
}

func (f *follower) reload(ctx context.Context) (*livePlaylist, error) {
	u := *f.playlist
	if f.started {
		query := u.Query()
		query.Set("_HLS_msn", strconv.FormatUint(uint64(f.next), 10))
		u.RawQuery = query.Encode()
	}
	got, err := get(ctx, &u, maxPlaylistBytes)
	if err != nil {
		return nil, err
	}
	f.base = got.from
	return parseLive(f.playlist, got.body)
}
