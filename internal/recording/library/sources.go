package library

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"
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
	slices.Sort(unplaced)
	var run gapRun
	for _, page := range pages {
		for _, e := range page {
			if e.Gap == 0 && !head.LacksPicture(&e) {
				run.until = e.Listing.Time
				gaps, run = append(gaps, run.without(unplaced)...), gapRun{since: e.Listing.Time, begins: e.Listing.Time + uint64(e.DurationMs)}
				continue
			}
			if !known[e.Position] {
				run.open = append(run.open, openGap{e.Position, run.ms})
			}
			run.ms += uint64(e.DurationMs)
		}
	}
	return append(gaps, run.without(unplaced)...), err
}

// A gapRun is the gaps between two listed entries, which were made at since and until. Each is 0 if there is no such entry.
type gapRun struct {
	since, until uint64
	// begins is when the first of those entries ended, and ms how long the gaps say that they last.
	begins, ms uint64
	// open has those for whose positions no source is known.
	open []openGap
}

// An openGap begins so many ms into its run.
type openGap struct {
	position proof.Position
	ms       uint64
}

// dateOf estimates when a gap's video was made. A gap's own length is only nominal, so a run is spread over the time that it had.
func (r *gapRun) dateOf(g openGap) float64 {
	switch {
	case r.since == 0:
		return float64(r.until) - float64(r.ms-g.ms)
	case r.until <= r.begins || r.ms == 0:
		return float64(r.begins + g.ms)
	}
	return float64(r.begins) + float64(r.until-r.begins)*float64(g.ms)/float64(r.ms)
}

// without takes the sorted dates of the sources that never had a position. Each that was made during the run is of the gap nearest to it, and they keep their order.
func (r *gapRun) without(dates []uint64) (left []proof.Position) {
	from, _ := slices.BinarySearch(dates, r.since+1)
	until, _ := slices.BinarySearch(dates, cmp.Or(r.until, math.MaxUint64))
	dates = dates[from:max(from, until)]
	for i, g := range r.open {
		mayBePassed := len(r.open)-i > len(dates)
		if len(dates) == 0 || mayBePassed && float64(dates[0]) > (r.dateOf(g)+r.dateOf(r.open[i+1]))/2 {
			left = append(left, g.position)
		} else {
			dates = dates[1:]
		}
	}
	return left
}
