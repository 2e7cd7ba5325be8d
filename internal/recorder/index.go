package recorder

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// An indexFolder has the tip and the full pages of each live recording that the recorder owns or backs up.
// With them, it can serve a playlist while the store is down. The store has the same, so no file is synced.
type indexFolder string

const tipFile = "tip"

func pageFile(index int) string { return fmt.Sprintf("%d.page", index) }

func (f indexFolder) path(c recording.Channel, file string) string {
	return filepath.Join(string(f), channelFileName(c), file)
}

// write puts a hash before the data, by which readChecked finds a torn file.
func (f indexFolder) write(c recording.Channel, file string, data []byte) error {
	if err := os.MkdirAll(f.path(c, ""), 0o700); err != nil {
		return err
	}
	hash := proof.Sum(data)
	if err := os.WriteFile(f.path(c, "draft"), slices.Concat(hash[:], data), 0o600); err != nil {
		return err
	}
	return os.Rename(f.path(c, "draft"), f.path(c, file))
}

// readChecked returns nil for a file that is missing or damaged.
func readChecked(path string) []byte {
	file, _ := os.ReadFile(path)
	data := file[min(len(file), len(proof.Hash{})):]
	if hash := proof.Sum(data); !bytes.HasPrefix(file, hash[:]) {
		return nil
	}
	return data
}

// remove may fail. A channel that stays is found to be finished after the next start.
func (f indexFolder) remove(c recording.Channel) { _ = os.RemoveAll(f.path(c, "")) }

// loadIndexes takes what an earlier run left. A damaged folder stays until its channel is next recorded.
func (r *Recorder) loadIndexes() {
	channels, _ := os.ReadDir(r.Index)
	for _, channel := range channels {
		folder := filepath.Join(r.Index, channel.Name())
		if tip, err := recording.DecodeTip(readChecked(filepath.Join(folder, tipFile))); err == nil {
			r.channel(tip.Ref.Channel).setTip(tip, time.Time{})
		}
		r.noteEncodedWithdrawals(readChecked(filepath.Join(folder, withdrawalsFile)))
	}
}

func (f indexFolder) page(head *recording.Head, index int) ([]recording.Entry, error) {
	return head.DecodePage(index, readChecked(f.path(head.Ref.Channel, pageFile(index))))
}

// saveIndex brings a channel's folder from the tip that it has up to a later one.
func (r *Recorder) saveIndex(ctx context.Context, saved, tip recording.Tip) error {
	channel, from := tip.Ref.Channel, 0
	if _, err := os.Stat(r.index.path(channel, tipFile)); err == nil && saved.Head != nil && saved.Ref == tip.Ref {
		if from = saved.FullPages(); saved.Pack == tip.Pack {
			return nil
		}
	}
	if err := r.index.write(channel, tipFile, tip.Encode()); err != nil || tip.Closed() {
		return err
	}
	for index := from; index < tip.FullPages(); index++ {
		if _, err := r.index.page(tip.Head, index); err == nil {
			continue
		}
		entries, err := r.findPage(ctx, tip.Head, index)
		if err != nil {
			return err
		}
		if err := r.index.write(channel, pageFile(index), recording.EncodePage(entries)); err != nil {
			return err
		}
	}
	return nil
}
