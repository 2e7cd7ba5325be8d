package library

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// maxCachedTexts take about 270 MB of disk, and make 770 playlists of 12 hours.
const maxCachedTexts = 1 << 16

// A textCache keeps each page's lines of a playlist, so that a reload reads no pages from the store. They grow with a recording's
// length, so they are files, and take no memory. Any can be made again, so a failure of the disk only costs time.
type textCache struct {
	// folder is "" if nothing is kept.
	folder string
	added  atomic.Int64
}

// CacheTextsIn gives the library a folder of its own, before it is used. It empties that, since another release may have filled it.
func (l *Library) CacheTextsIn(folder string) error {
	l.texts.folder = folder
	return os.RemoveAll(folder)
}

func (c *textCache) path(key pageTextKey) string {
	return filepath.Join(c.folder, proof.Sum(fmt.Appendf(nil, "%v", key)).String())
}

func (c *textCache) get(key pageTextKey) (piece, bool) {
	if c.folder == "" {
		return piece{}, false
	}
	var text piece
	err := canon.Unmarshal(recording.ReadChecked(c.path(key)), &text)
	return text, err == nil
}

// add first empties the folder, if that is full.
func (c *textCache) add(key pageTextKey, text piece) {
	if c.folder == "" {
		return
	}
	if c.added.Add(1)%maxCachedTexts == 0 {
		_ = os.RemoveAll(c.folder)
	}
	_ = recording.WriteChecked(c.path(key), canon.Marshal(&text))
}
