package verify

import (
	"context"
	"errors"
	"path"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// These are how long caches and recorders may go on serving a file from before a withdrawal.
const manifestLag, playlistLag = 2 * time.Second, 65 * time.Second

var errListsWithdrawn = errors.New("lists video that the recorder has withdrawn")

func (c *recordingCheck) listsWithdrawn(media *m3u8.Media) bool {
	for i, listed := range media.Segments {
		if !listed.Gap && c.manifest.IsWithdrawn(media.MediaSequence+i, proof.RenditionName(path.Dir(listed.URI))) {
			return true
		}
	}
	return false
}

// runAcrossWithdrawals is run for a recording that is being served. A withdrawal changes its manifest, playlists and segments,
// so a run can read some files from before it and some from after. Such a run is repeated. Only one that passes whole counts.
func (c *recordingCheck) runAcrossWithdrawals(ctx context.Context) (RecordingReport, error) {
	withdrawn, noticed := 0, time.Time{}
	for {
		report, err := c.run(ctx)
		if err == nil || c.manifest == nil || !pace.Sleep(ctx, manifestLag) {
			return report, err
		}
		if c.readManifest(ctx) != nil {
			return report, err
		}
		if count := len(c.manifest.Withdrawn); count > withdrawn {
			withdrawn, noticed = count, time.Now()
			continue
		}
		playlistMayBeOld := errors.Is(err, errListsWithdrawn) && time.Since(noticed) < playlistLag
		if !playlistMayBeOld {
			return report, err
		}
	}
}
