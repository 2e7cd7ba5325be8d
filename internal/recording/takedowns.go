package recording

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/proof"
)

// A deletion or a withdrawal goes to the store first, and then to the ledger. So the ledger has one that the store lacks
// only if a backup of the store has been put back.

const (
	commitLimit = 4 * time.Second
	// The store has an empty object here for each batch of takedowns that was the ledger's newest while it was in use.
	batchMarksPrefix = "v1/takedowns/"
	// ageCheckLife is how long a backup that is too old can go unnoticed.
	ageCheckLife = 5 * time.Second
)

var errLoadingTakedowns = errors.New("this recorder is still reading from the ledger what has been deleted")

// UnlessDeleted returns a head, or a tombstone in its place if the ledger knows that its recording is deleted.
func (s *Store) UnlessDeleted(head *Head) (*Head, error) {
	if s.Takedowns.State().Loading {
		return nil, errLoadingTakedowns
	}
	if deleted, _ := s.Takedowns.Of(head.Manifest.ID); deleted && !head.Deleted {
		head = head.tombstone()
		head.Returned = true
	}
	return head, nil
}

// UndoneWithdrawals returns those that the ledger has for a head's entries, and that the head lacks.
func (s *Store) UndoneWithdrawals(head *Head) []proof.Withdrawn {
	_, withdrawn := s.Takedowns.Of(head.Manifest.ID)
	return slices.DeleteFunc(withdrawn, func(w proof.Withdrawn) bool { return !head.lacksWithdrawal(w) })
}

// Uncommitted returns the takedowns of some heads that the ledger is not known to have. Before version 8 there are none.
func (s *Store) Uncommitted(heads ...*Head) (lacking []*v1.Takedown) {
	for _, head := range heads {
		key := takedowns.KeyOf(head.Manifest.ID)
		deleted, withdrawn := s.Takedowns.Of(head.Manifest.ID)
		if deleted || head.Manifest.ID == "" || !s.Takedowns.State().Kept {
			continue
		}
		if head.Deleted {
			lacking = append(lacking, &v1.Takedown{Recording: key[:]})
		}
		for _, w := range head.Manifest.Withdrawn {
			if !slices.Contains(withdrawn, w) {
				lacking = append(lacking, &v1.Takedown{Recording: key[:], Entry: w.Entry, Rendition: string(w.Rendition)})
			}
		}
	}
	return lacking
}

// CommitTakedowns returns once the ledger has those of some heads.
func (s *Store) CommitTakedowns(ctx context.Context, heads ...*Head) error {
	ctx, cancel := context.WithTimeout(ctx, commitLimit)
	defer cancel()
	for some := range slices.Chunk(s.Uncommitted(heads...), takedowns.MostAtOnce) {
		if err := s.Commit(ctx, &v1.CommitTakedownsRequest{Takedowns: some}); err != nil {
			return fmt.Errorf("the ledger has yet to take a deletion or a withdrawal: %w", err)
		}
	}
	return nil
}

// A TooOldError is for a copy of the store that may have video whose takedown the ledger has forgotten.
type TooOldError struct{ oldestBatch uint64 }

func (e TooOldError) Error() string {
	return fmt.Sprintf("the store is a backup from before the oldest deletion that the ledger remembers, so its recordings are not served; "+
		"put a newer one back, or create the empty file %s to accept that deleted video may return", batchMark(e.oldestBatch))
}

func batchMark(batch uint64) string { return fmt.Sprint(batchMarksPrefix, batch) }

type ageCheck struct {
	at  time.Time
	err error
}

// CheckAge fails with a TooOldError unless the ledger has every takedown since the store was last in use.
func (s *Store) CheckAge(ctx context.Context) error {
	if last := s.lastAgeCheck.Load(); last != nil && time.Since(last.at) < ageCheckLife {
		return last.err
	}
	// A live recording is served through the store's outage, so the last answer stands meanwhile.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	check := ageCheck{time.Now(), s.checkAge(ctx)}
	if check.err != nil && !errors.As(check.err, new(TooOldError)) {
		check.err = s.TooOld()
	}
	s.lastAgeCheck.Store(&check)
	return check.err
}

// TooOld returns what CheckAge last did.
func (s *Store) TooOld() error {
	if last := s.lastAgeCheck.Load(); last != nil {
		return last.err
	}
	return nil
}

func (s *Store) checkAge(ctx context.Context) error {
	oldest := s.Takedowns.State().Oldest
	if oldest == 0 {
		return nil
	}
	for key, err := range s.keys(ctx, batchMarksPrefix) {
		if batch, _ := strconv.ParseUint(strings.TrimPrefix(key, batchMarksPrefix), 10, 64); err != nil || batch >= oldest {
			return err
		}
	}
	return TooOldError{oldest}
}

// MarkAge notes in the store that it has been in use up to a batch of takedowns, unless it is too old.
func (s *Store) MarkAge(ctx context.Context, batch uint64) error {
	if batch == 0 {
		return nil
	}
	if err := s.checkAge(ctx); err != nil {
		return err
	}
	if err := s.createSmall(ctx, batchMark(batch)); !errors.Is(err, ErrExists) {
		return err
	}
	return nil
}
