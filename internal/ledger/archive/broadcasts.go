package archive

import (
	"cmp"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// The history of broadcasts is in no log, and outlasts all backups. So an archive has one copy of it, and the news since in its entries.

const broadcastsSuffix = ".broadcasts"

// KeepBroadcasts replaces the node's copy. Calls must not overlap.
func (w *Writer) KeepBroadcasts(pages iter.Seq2[[]*pb.BroadcastRecord, error]) error {
	path := w.FS.PathJoin(w.Dir, w.Key.network+"-"+w.Node+broadcastsSuffix)
	file, err := w.create(path+draftSuffix, func(file io.Writer) error {
		for page, err := range pages {
			frame, failure := w.Key.appendFrame(nil, &moneyv1.Batch{Broadcasts: page})
			if err = cmp.Or(err, failure); err != nil {
				return err
			}
			if _, err := file.Write(frame); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(file.Close(), w.FS.Rename(path+draftSuffix, path), w.sync(w.Dir))
}

// ReadBroadcasts gives use each page of such a copy. If that is damaged, it gives the rest, and then fails.
func ReadBroadcasts(fs vfs.FS, key Key, path string, use func(*moneyv1.Batch)) error {
	return (&Set{fs: fs, key: key}).readBatches(path, use)
}
