package recorder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

// An indexFolder has the tip and the full pages of each live recording that the recorder owns or backs up.
// With them, it can serve a playlist while the store is down. The store has the same, so no file is synced.
type indexFolder string

const tipFile = "tip"

func pageFile(index int) string { return fmt.Sprintf("%d.page", index) }

func (f indexFolder) path(c recording.Channel, file string) string {
	return filepath.Join(string(f), channelFileName(c), file)
}

func (f indexFolder) write(c recording.Channel, file string, data []byte) error {
	return recording.WriteChecked(f.path(c, file), data)
}

func (f indexFolder) hasTip(c recording.Channel) bool {
	_, err := os.Stat(f.path(c, tipFile))
	return err == nil
}

// remove may fail. A channel that stays is found to be finished after the next start.
func (f indexFolder) remove(c recording.Channel) { _ = os.RemoveAll(f.path(c, "")) }

// removeRecording leaves only the channel's withdrawals.
func (f indexFolder) removeRecording(c recording.Channel) (err error) {
	files, _ := os.ReadDir(f.path(c, ""))
	for _, file := range files {
		if file.Name() != withdrawalsFile {
			err = errors.Join(err, os.Remove(f.path(c, file.Name())))
		}
	}
	return err
}

// loadIndexes takes what an earlier run left. A damaged folder stays until its channel is next recorded.
func (r *Recorder) loadIndexes() {
	channels, _ := os.ReadDir(r.Index)
	for _, channel := range channels {
		folder := filepath.Join(r.Index, channel.Name())
		if tip, err := recording.DecodeTip(recording.ReadChecked(filepath.Join(folder, tipFile))); err == nil {
			r.channel(tip.Ref.Channel).setTip(tip, time.Time{})
		}
		r.noteEncodedWithdrawals(recording.ReadChecked(filepath.Join(folder, withdrawalsFile)))
	}
}

func (f indexFolder) page(head *recording.Head, index int) ([]recording.Entry, error) {
	return head.DecodePage(index, recording.ReadChecked(f.path(head.Ref.Channel, pageFile(index))))
}

// saveIndex writes a tip to its channel's folder, with the pages that have filled since the tip that was saved before.
func (r *Recorder) saveIndex(ctx context.Context, saved, tip recording.Tip) error {
	channel := tip.Ref.Channel
	sameRecording := saved.Head != nil && saved.Ref == tip.Ref
	firstNewPage := 0
	if sameRecording && r.index.hasTip(channel) { // The folder may have been lost since.
		if saved.Pack == tip.Pack {
			return nil
		}
		firstNewPage = saved.FullPages()
	}
	if tip.Deleted {
		return r.index.removeRecording(channel)
	}
	if err := r.index.write(channel, tipFile, tip.Encode()); err != nil {
		return err
	}
	if tip.Closed() {
		return nil // Only a live recording is served without the store.
	}
	for index := firstNewPage; index < tip.FullPages(); index++ {
		if err := r.savePage(ctx, tip.Head, index); err != nil {
			return err
		}
	}
	return nil
}

// savePage writes a full page to the folder, unless a good copy is there.
func (r *Recorder) savePage(ctx context.Context, head *recording.Head, index int) error {
	if _, err := r.index.page(head, index); err == nil {
		return nil
	}
	entries, err := r.findPage(ctx, head, index)
	if err != nil {
		return err
	}
	return r.index.write(head.Ref.Channel, pageFile(index), recording.EncodePage(entries))
}
