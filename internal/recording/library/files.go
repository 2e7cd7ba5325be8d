package library

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A playlist or a manifest shows how far the recording has come, and needs a recent head. An entry never changes.
const playlistHeadAge, entryHeadAge = 250 * time.Millisecond, 10 * time.Second

// ErrDamaged reports stored bytes that are not those that were listed.
var ErrDamaged = errors.New("the stored copy of this file is damaged")

// A File is one of a recording's.
type File struct {
	Body []byte `json:"-"`
	// Hash is set for a segment or a proof.
	Hash    *proof.Hash `json:"hash,omitempty"`
	Gzipped bool        `json:"gzipped"`
	// The rest describes the recording.
	Private bool `json:"private"`
	Ready   bool `json:"ready"`
	Entries int  `json:"entries"`
}

// A FileRequest asks for a file.
type FileRequest struct {
	Recording
	Name string `json:"name"`
	// AtLeast is a number of entries that the recording is known to have had. A recorder that sees fewer does not answer.
	AtLeast int `json:"at_least"`
	// Gzip asks for a playlist to be compressed.
	Gzip bool `json:"gzip"`
}

// A Recording names one. The caller has its channel from the ledger.
type Recording struct {
	Channel recording.Channel `json:"channel"`
	ID      string            `json:"id"`
}

func (l *Library) file(ctx context.Context, r FileRequest) (File, error) {
	maxAge := entryHeadAge
	if r.Name == ManifestFile || playlistName.MatchString(r.Name) {
		maxAge = playlistHeadAge
	}
	file, err := l.fileAsOf(ctx, r, maxAge)
	if errors.Is(err, errBehind) || errors.Is(err, recording.ErrNotFound) {
		return l.fileAsOf(ctx, r, 0) // The cached head may be from before the entry came, or before it was stored.
	}
	return file, err
}

// errNoFile is for a name that no later head will have either.
var errNoFile = errors.New("the recording has no such file")

func (l *Library) fileAsOf(ctx context.Context, r FileRequest, maxAge time.Duration) (File, error) {
	head, err := l.head(ctx, r.Channel, r.ID, maxAge)
	if err != nil {
		return File{}, err
	}
	file := File{Private: head.Private, Ready: head.Manifest.Ready, Entries: int(head.Manifest.Entries)}
	if file.Entries < r.AtLeast && !file.Ready {
		return File{}, errBehind
	}
	if r.Name == ManifestFile {
		file.Body = canon.Marshal(&head.Manifest)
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

// pageUpTo returns the entries of a page, up to and including the one with this number.
func (l *Library) pageUpTo(ctx context.Context, head *recording.Head, last int) ([]recording.Entry, error) {
	if last >= int(head.Manifest.Entries) {
		if head.Manifest.Ready {
			return nil, errNoFile
		}
		return nil, errBehind
	}
	entries, err := l.page(ctx, head, last/proof.PageEntries)
	if err != nil {
		return nil, err
	}
	return entries[:last%proof.PageEntries+1], nil
}

func (l *Library) signedPage(ctx context.Context, head *recording.Head, index, length int) ([]byte, error) {
	if length > proof.PageEntries {
		return nil, errNoFile
	}
	entries, err := l.pageUpTo(ctx, head, index*proof.PageEntries+length-1)
	return canon.Marshal(new(recording.Public(entries))), err
}

// blob reads a segment or a proof, and checks it, because caches would keep wrong bytes.
func (l *Library) blob(ctx context.Context, head *recording.Head, entry int, pick func(*recording.Entry) (recording.Blob, bool)) ([]byte, *proof.Hash, error) {
	entries, err := l.pageUpTo(ctx, head, entry)
	if err != nil {
		return nil, nil, err
	}
	blob, ok := pick(&entries[len(entries)-1])
	if !ok {
		return nil, nil, errNoFile
	}
	stored, err := l.reader.Open(ctx, head.Ref, blob)
	if errors.Is(err, recording.ErrNotFound) && blob.Pack == 0 {
		return nil, nil, errBehind
	} else if err != nil {
		return nil, nil, err
	}
	defer stored.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, blob.Bytes+bytes.MinRead)) // One that waits on a recorder's disk has no size yet.
	if _, err := buffer.ReadFrom(stored); err != nil {
		return nil, nil, err
	}
	data := buffer.Bytes()
	if proof.Sum(data) != blob.Hash {
		slog.Error("a stored segment or proof is damaged", "recording", head.Manifest.ID, "entry", entry, "pack", blob.Pack)
		return nil, nil, ErrDamaged
	}
	return data, &blob.Hash, nil
}
