package upload

import (
	"encoding/binary"
	"math"
	"net"
	"net/http"
	"strings"
	"unicode"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// This file describes an upload to the playlist group, which decides whose it is.

// name rests on the upload's start, because its first segments can be listed before its end has come.
func (in *incoming) name() segment.Upload {
	sum, _ := in.upload.Opening()
	return segment.Upload{Number: uint64(in.seq), Sum: sum}
}

// shortHash is 0 until all of the upload has been read.
func (id uploadID) shortHash() uint64 {
	if id.hash == (proof.Hash{}) {
		return 0
	}
	return binary.BigEndian.Uint64(id.hash[:]) | 1
}

func (in *incoming) file() *playlist.File {
	first, last, step := in.upload.Clock()
	undated := strings.Join(strings.FieldsFunc(in.sender, unicode.IsDigit), "")
	return &playlist.File{Upload: playlist.Upload(in.name()), Hash: in.shortHash(), Marks: playlist.Marks{
		Key: mark(in.key), Name: mark(in.sender), Shape: mark(undated), Host: mark(in.host),
		First: playlist.Stamp(first >> 1), Last: playlist.Stamp(last >> 1), StepMs: uint16(min(step.Milliseconds(), math.MaxUint16)),
		Counters: binary.BigEndian.Uint16(in.counters.First[:]), NextCounters: binary.BigEndian.Uint16(in.counters.Next[:]),
	}}
}

func mark(text string) uint32 {
	sum := proof.Sum([]byte(text))
	return binary.BigEndian.Uint32(sum[:])
}

// hostOf names where a request comes from, even behind a proxy. Only a holder of the key can lie about it.
func hostOf(r *http.Request) string {
	if forwarded := r.Header.Get("X-Forwarded-For"); forwarded != "" {
		return forwarded
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}
