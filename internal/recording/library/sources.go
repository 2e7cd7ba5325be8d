package library

import (
	"context"
	"math"
	"path"
	"strings"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file reads a recording's kept sources. Only an admin may, so no gateway can serve one.

const (
	// SourcesFolder has them in an export.
	SourcesFolder = "sources"
	// SourcesIndexFile is their signed list, in that folder.
	SourcesIndexFile = "sources.index"

	sourceExtension, statementExtension = ".ts", ".statement"
)

// SourceFiles names a kept source's bytes and its statement.
func SourceFiles(e proof.KeptEntry) (video, statement string) {
	name := recording.SourceName(e)
	return name + sourceExtension, name + statementExtension
}

// SourceFile reads SourcesIndexFile, or one of the SourceFiles.
func (c *Client) SourceFile(ctx context.Context, r FileRequest) ([]byte, error) {
	file, err := c.callForFile(ctx, r.Channel.Name, sourceFileCall, r, AnySize)
	return file.Body, err
}

func (l *Library) sourceFile(ctx context.Context, r FileRequest) (File, error) {
	head, err := l.head(ctx, r.Recording, playlistHeadAge)
	if err != nil {
		return File{}, err
	}
	if r.Name == SourcesIndexFile {
		index, err := l.sourcesIndex(ctx, head)
		return File{Body: index}, err
	}
	extension := path.Ext(r.Name)
	entry, ok := recording.ParseSourceName(strings.TrimSuffix(r.Name, extension))
	if !ok || extension != sourceExtension && extension != statementExtension {
		return File{}, errNoFile
	}
	statement, data, err := l.store.ReadSource(ctx, head.Ref, entry)
	if err == nil && extension == statementExtension {
		data = canon.Marshal(statement)
	}
	return File{Body: data}, err
}

func (l *Library) sourcesIndex(ctx context.Context, head *recording.Head) (_ []byte, err error) {
	index := proof.KeptIndex{ID: head.Manifest.ID, Channel: head.Manifest.Channel, Recorder: *l.recorder.Certificate}
	if index.Kept, index.Dropped, err = l.store.Sources(ctx, head.Ref); err != nil {
		return nil, err
	}
	if index.Missing, err = l.gapsWithout(ctx, head, index.Kept, index.Dropped); err != nil {
		return nil, err
	}
	l.recorder.Sign(l.network, &index)
	return canon.Marshal(&index), nil
}

// gapsWithout returns the positions of a recording's gaps that none of the lists has. An entry that has only its sound counts as one.
func (l *Library) gapsWithout(ctx context.Context, head *recording.Head, lists ...[]proof.KeptEntry) (gaps []proof.Position, _ error) {
	if head.ListedGaps+head.LostGaps == 0 && !head.MayLackPictures() {
		return nil, nil
	}
	known, unplaced := map[proof.Position]bool{}, []uint64(nil)
	for _, list := range lists {
		for _, e := range list {
			if e.Broadcast == 0 {
				unplaced = append(unplaced, e.Time)
			} else {
				known[e.Position] = true
			}
		}
	}
	pages, err := readAll(ctx, len(head.Pages), func(ctx context.Context, i int) ([]recording.Entry, error) { return l.wholePage(ctx, head, i) })
	// A source that never had a position is of a gap between the listed entries that were made before and after it.
	var run []proof.Position
	var since uint64
	endRun := func(until uint64) {
		for _, made := range unplaced {
			if len(run) > 0 && since < made && made < until {
				run = run[1:]
			}
		}
		gaps, run, since = append(gaps, run...), nil, until
	}
	for _, page := range pages {
		for _, e := range page {
			if e.Gap == 0 && !head.LacksPicture(&e) {
				endRun(e.Listing.Time)
			} else if !known[e.Position] {
				run = append(run, e.Position)
			}
		}
	}
	endRun(math.MaxUint64)
	return gaps, err
}
