package library

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A playlist or a manifest shows how far the recording has come, and needs a recent head. An entry changes only if it is withdrawn.
const playlistHeadAge, entryHeadAge = 250 * time.Millisecond, 10 * time.Second

// No recorder is waited for that would have to be an hour of entries ahead of this one.
const farAhead = 1800

// ErrDamaged reports stored bytes that are not those that were listed.
var ErrDamaged = recording.ErrDamaged

// A File is one of a recording's.
type File struct {
	Body []byte `json:"-"`
	// Hash is that of a segment or a proof. For an MP4, it only changes whenever the bytes do.
	Hash    *proof.Hash `json:"hash,omitempty"`
	Gzipped bool        `json:"gzipped"`
	// Size is that of an MP4, of which Body is a piece.
	Size int64 `json:"size"`
	// The rest describes the recording.
	Private bool `json:"private"`
	Ready   bool `json:"ready"`
	InParts bool `json:"in_parts"`
	Entries int  `json:"entries"`
}

// A FileRequest asks for a file.
type FileRequest struct {
	Recording
	Name string `json:"name"`
	// Gzip asks for a playlist to be compressed.
	Gzip bool `json:"gzip"`
	// Offset is where a piece of an MP4 begins.
	Offset int64 `json:"offset"`
}

// A Recording names one. The caller has its channel from the ledger.
type Recording struct {
	Channel recording.Channel `json:"channel"`
	ID      string            `json:"id"`
	// Adopted has the creation IDs of the lost channels whose recordings that channel has.
	Adopted []uint64 `json:"adopted,omitempty"`
}

// file reads a recording's head a few times a second at most, whatever viewers ask for.
func (l *Library) file(ctx context.Context, r FileRequest) (file File, _ error) {
	ages, readHead := []time.Duration{entryHeadAge, playlistHeadAge}, l.head
	if r.Name == ManifestFile || playlistName.MatchString(r.Name) {
		ages, readHead = ages[1:], l.presentHead
	}
	for _, maxAge := range ages {
		head, err := readHead(ctx, r.Recording, maxAge)
		if err != nil {
			return File{}, err
		}
		// An old head may be from before the entry came, before it was stored, or before a deletion.
		if file, err = l.fileOf(ctx, head, r); !errors.Is(err, errBehind) && !errors.Is(err, recording.ErrNotFound) {
			return file, err
		}
	}
	return File{}, errBehind
}

// errNoFile is for a name that no later head will have either.
var errNoFile = errors.New("the recording has no such file")

func (l *Library) fileOf(ctx context.Context, head *recording.Head, r FileRequest) (_ File, err error) {
	file := File{Private: head.Private, Ready: head.Manifest.Ready, InParts: head.InParts, Entries: int(head.Manifest.Entries)}
	if r.Name == ManifestFile {
		file.Body = canon.Marshal(&head.Manifest)
	} else if r.Name == MP4File && head.Ref.IsClip() {
		file.Body, file.Size, err = l.store.ReadMP4(ctx, head, r.Offset, mp4PieceBytes)
		file.Hash = new(head.MP4Tag(file.Size))
		if errors.Is(err, recording.ErrNotFound) && l.lostMP4(ctx, head) {
			err = ErrWithdrawn
		}
	} else if gapName.MatchString(r.Name) {
		file.Body = []byte(GapSegment)
	} else if m := segmentName.FindStringSubmatch(r.Name); m != nil {
		file.Body, file.Hash, err = l.blob(ctx, head, number(m[2]), func(e *recording.Entry) (recording.Blob, bool) {
			blob, ok := e.Rendition(m[1])
			return blob, ok && (m[3] == "" || SegmentFile(m[1], number(m[2]), blob.Hash) == r.Name)
		})
	} else if m := proofName.FindStringSubmatch(r.Name); m != nil {
		file.Body, file.Hash, err = l.blob(ctx, head, number(m[1]), (*recording.Entry).Proof)
	} else if m := pageName.FindStringSubmatch(r.Name); m != nil {
		file.Body, err = l.signedPage(ctx, head, number(m[1]), number(m[2]))
	} else if m := playlistName.FindStringSubmatch(r.Name); m != nil {
		file.Body, err = l.playlist(ctx, head, m[1], m[2] != "", r.Gzip)
		file.Gzipped = r.Gzip
	} else {
		err = errNoFile
	}
	return file, err
}

// checkNumber fails unless the head has an entry with this number.
func checkNumber(head *recording.Head, number int) error {
	switch entries := int(head.Manifest.Entries); {
	case number < entries:
		return nil
	case head.Manifest.Ready, number > entries+farAhead:
		return errNoFile
	}
	return errBehind
}

func (l *Library) entry(ctx context.Context, head *recording.Head, number int) (*recording.Entry, error) {
	if err := checkNumber(head, number); err != nil {
		return nil, err
	}
	page, err := l.page(ctx, head, number/proof.PageEntries)
	if err != nil {
		return nil, err
	}
	return &page[number%proof.PageEntries], nil
}

// entries returns those from first to last.
func (l *Library) entries(ctx context.Context, head *recording.Head, first, last int) (entries []recording.Entry, _ error) {
	for number := first; number <= last; number++ {
		entry, err := l.entry(ctx, head, number)
		if err != nil {
			return nil, err
		}
		entries = append(entries, *entry)
	}
	return entries, nil
}

// entryAt returns the number of the entry that plays at a moment, which must be before the head's end.
func (l *Library) entryAt(ctx context.Context, head *recording.Head, ms uint64) (int, error) {
	page, _ := slices.BinarySearch(head.Manifest.EndsMs, ms+1)
	entries, err := l.page(ctx, head, page)
	end := head.Pages[page].StartMs
	return page*proof.PageEntries + slices.IndexFunc(entries, func(e recording.Entry) bool {
		end += uint64(e.DurationMs)
		return ms < end
	}), err
}

func (l *Library) signedPage(ctx context.Context, head *recording.Head, index, length int) ([]byte, error) {
	if length > proof.PageEntries {
		return nil, errNoFile
	}
	if err := checkNumber(head, index*proof.PageEntries+length-1); err != nil {
		return nil, err
	}
	entries, err := l.wholePage(ctx, head, index)
	if err != nil {
		return nil, err
	}
	return canon.Marshal(new(recording.Public(entries[:length]))), nil
}

// blob reads an entry's segment or proof.
func (l *Library) blob(ctx context.Context, head *recording.Head, number int, pick func(*recording.Entry) (recording.Blob, bool)) ([]byte, *proof.Hash, error) {
	entry, err := l.entry(ctx, head, number)
	if err != nil {
		return nil, nil, err
	}
	blob, ok := pick(entry)
	if !ok {
		return nil, nil, errNoFile
	}
	data, err := l.readBlob(ctx, head, blob)
	return data, &blob.Hash, err
}

// readBlob checks what it reads, because caches would keep wrong bytes.
func (l *Library) readBlob(ctx context.Context, head *recording.Head, blob recording.Blob) ([]byte, error) {
	stored, err := l.reader.Open(ctx, head.Ref, blob)
	if errors.Is(err, recording.ErrNotFound) && blob.Pack == 0 {
		return nil, errBehind
	} else if err != nil {
		return nil, err
	}
	defer stored.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, blob.Bytes+bytes.MinRead)) // One that waits on a recorder's disk has no size yet.
	if _, err := buffer.ReadFrom(stored); err != nil {
		return nil, err
	}
	if proof.Sum(buffer.Bytes()) != blob.Hash {
		slog.Error("a stored segment or proof is damaged", "recording", head.Manifest.ID, "pack", blob.Pack, "offset", blob.Offset)
		return nil, ErrDamaged
	}
	return buffer.Bytes(), nil
}
