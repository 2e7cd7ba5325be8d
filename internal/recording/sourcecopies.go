package recording

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/proof"
)

// This file keeps one piece of video from being stored twice as a kept source.

// An upload may be cut at two gateways, which give it two names. An object with this prefix has the one under which a recording keeps it.
const uploadPrefix = "source-upload-"

// HasSource reports whether a recording has a kept source.
func (s *Store) HasSource(ctx context.Context, ref Ref, entry proof.KeptEntry) (bool, error) {
	return s.exists(ctx, ref.prefix()+keptSourcePrefix+SourceName(entry))
}

// RemoveSource is for one that another recording has too.
func (s *Store) RemoveSource(ctx context.Context, ref Ref, entry proof.KeptEntry) error {
	return s.remove(ctx, ref.prefix()+keptSourcePrefix+SourceName(entry))
}

// An UploadCut is a source that was cut from an upload, which came between two dates of the ledger's.
type UploadCut struct {
	proof.KeptEntry
	Earliest, Latest uint64
}

// ClaimUpload returns the source that stands for a part of an upload in a recording. That is the first for which this was called.
func (s *Store) ClaimUpload(ctx context.Context, ref Ref, upload uint64, cut UploadCut) (UploadCut, error) {
	claim := fmt.Appendln(nil, SourceName(cut.KeptEntry), cut.Earliest, cut.Latest)
	if err := s.createSmall(ctx, ref.uploadKey(upload), claim); !errors.Is(err, ErrExists) {
		return cut, err
	}
	return s.SourceOfUpload(ctx, ref, upload, cut)
}

// SourceOfUpload returns what ClaimUpload has, or the cut if that has not been called.
func (s *Store) SourceOfUpload(ctx context.Context, ref Ref, upload uint64, cut UploadCut) (UploadCut, error) {
	r, _, err := s.open(ctx, ref.uploadKey(upload), 0, -1)
	if errors.Is(err, ErrNotFound) {
		return cut, nil
	} else if err != nil {
		return cut, err
	}
	defer r.Close()
	claim, err := io.ReadAll(r)
	if claimed, ok := parseClaim(string(claim)); ok && err == nil {
		return claimed, nil
	}
	return cut, err
}

func parseClaim(claim string) (cut UploadCut, ok bool) {
	var name string
	_, err := fmt.Sscanln(claim, &name, &cut.Earliest, &cut.Latest)
	cut.KeptEntry, ok = ParseSourceName(name)
	return cut, ok && err == nil
}

func (r Ref) uploadKey(upload uint64) string {
	return fmt.Sprintf("%s%s%016x", r.prefix(), uploadPrefix, upload)
}
