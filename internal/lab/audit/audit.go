// Package audit holds a run's record against the ten promises of docs/reference/promises.md.
//
// It is written from the promises, and shares only formats with the system. A rule is broken
// only if no order of the recorded events that their times allow would keep it. A case that
// the record cannot settle, or that a fault explains, is counted under a named allowance.
//
// The record is sorted into temporary files, first by channel and then by book, and those are
// checked a few at a time. So memory follows the busiest channel and the ledger's size, not the run's.
package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// Run audits the record in dir.
func Run(dir string) (_ *Result, err error) {
	run, err := record.LoadRun(dir)
	if err != nil {
		return nil, err
	}
	files, err := record.Files(dir)
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "tombola-audit-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	a := newAudit(run)
	if a.byChannel, err = newBins(filepath.Join(scratch, "channels"), files); err != nil {
		return nil, err
	}
	if a.byBook, err = newBins(filepath.Join(scratch, "books"), files); err != nil {
		return nil, err
	}
	err = errors.Join(each(files, a.sortFile), a.byChannel.close())
	if err == nil {
		err = each(a.byChannel.dirs, a.checkChannels)
	}
	if err = errors.Join(err, a.byBook.close()); err == nil {
		err = each(a.byBook.dirs, a.checkBooks)
	}
	if err != nil {
		return nil, fmt.Errorf("audit %s: %w", dir, err)
	}
	a.checkDebts()
	a.checkFunding()
	a.checkUnreported()
	a.checkBans()
	result := a.result()
	result.Unsound = a.whyUnsound()
	return result, nil
}
