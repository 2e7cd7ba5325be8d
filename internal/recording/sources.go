package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A recording's kept sources are objects in its folder, which no pack names. So whatever erases the recording erases them, and no playlist can show one.
// Each has its statement and then its bytes. One that was dropped is empty.

const (
	// These sort after every pack, so that a listing still begins with the newest of those.
	keptSourcePrefix, droppedSourcePrefix = "source-kept-", "source-dropped-"
	// A recording that has any has this mark, which spares the others a listing.
	sourcesMark = "sources"

	sourceNameFormat = "%d-%d-%d-%d-%d"
)

// SourceName names a kept source in the store and in an export. Names sort by time.
func SourceName(e proof.KeptEntry) string {
	return fmt.Sprintf(sourceNameFormat, e.Time, e.Broadcast, e.Position, e.DurationMs, e.Bytes)
}

// ParseSourceName undoes SourceName.
func ParseSourceName(name string) (e proof.KeptEntry, ok bool) {
	_, err := fmt.Sscanf(name, sourceNameFormat, &e.Time, &e.Broadcast, &e.Position, &e.DurationMs, &e.Bytes)
	return e, err == nil && SourceName(e) == name
}

// AddSource stores a kept source beside a recording. It is safe to repeat. The caller must then see that the recording has not been deleted meanwhile.
func (s *Store) AddSource(ctx context.Context, ref Ref, statement *proof.KeptSource, data []byte) error {
	return s.addSourceObject(ctx, ref, keptSourcePrefix+SourceName(statement.Entry(len(data))), canon.Marshal(statement), data)
}

// AddDroppedSource is AddSource for one that a recorder had no room for.
func (s *Store) AddDroppedSource(ctx context.Context, ref Ref, entry proof.KeptEntry) error {
	return s.addSourceObject(ctx, ref, droppedSourcePrefix+SourceName(entry))
}

func (s *Store) addSourceObject(ctx context.Context, ref Ref, name string, parts ...[]byte) error {
	if err := s.createIfMissing(ctx, ref.prefix()+sourcesMark); err != nil {
		return err
	}
	return s.createIfMissing(ctx, ref.prefix()+name, parts...)
}

// createIfMissing looks first, since two recorders have each source.
func (s *Store) createIfMissing(ctx context.Context, key string, parts ...[]byte) error {
	if exists, err := s.exists(ctx, key); exists || err != nil {
		return err
	}
	if err := s.createSmall(ctx, key, parts...); !errors.Is(err, ErrExists) {
		return err
	}
	return nil
}

// Sources lists a recording's kept sources in order, and those that every recorder dropped.
func (s *Store) Sources(ctx context.Context, ref Ref) (kept, dropped []proof.KeptEntry, _ error) {
	if marked, err := s.exists(ctx, ref.prefix()+sourcesMark); !marked || err != nil {
		return nil, nil, err
	}
	isKept := map[proof.KeptEntry]bool{}
	for key, err := range s.keys(ctx, ref.prefix()) {
		if err != nil {
			return nil, nil, err
		}
		if e, ok := ParseSourceName(strings.TrimPrefix(key, ref.prefix()+keptSourcePrefix)); ok {
			kept, isKept[e] = append(kept, e), true
		} else if e, ok := ParseSourceName(strings.TrimPrefix(key, ref.prefix()+droppedSourcePrefix)); ok {
			dropped = append(dropped, e)
		}
	}
	dropped = slices.DeleteFunc(dropped, func(e proof.KeptEntry) bool { return isKept[e] })
	slices.SortFunc(kept, compareSources)
	slices.SortFunc(dropped, compareSources)
	return kept, dropped, nil
}

func compareSources(a, b proof.KeptEntry) int {
	return cmp.Or(cmp.Compare(a.Broadcast, b.Broadcast), cmp.Compare(a.Position, b.Position), cmp.Compare(a.Time, b.Time))
}

// ReadSource returns a kept source's statement and its bytes. It fails with ErrDamaged unless they agree.
func (s *Store) ReadSource(ctx context.Context, ref Ref, entry proof.KeptEntry) (*proof.KeptSource, []byte, error) {
	r, _, err := s.open(ctx, ref.prefix()+keptSourcePrefix+SourceName(entry), 0, -1)
	if err != nil {
		return nil, nil, err
	}
	defer r.Close()
	object, err := io.ReadAll(r)
	if err != nil {
		return nil, nil, err
	}
	statement, start := new(proof.KeptSource), max(len(object)-int(entry.Bytes), 0)
	if canon.Unmarshal(object[:start], statement) != nil || statement.Source.Hash != proof.Sum(object[start:]) {
		return nil, nil, ErrDamaged
	}
	return statement, object[start:], nil
}
