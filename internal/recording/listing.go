package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// A store may hold objects that are not Tombola's, list in any order, repeat itself, and give short or empty pages.
// This file turns that into each name once, and numbers in order.

const (
	// A listing asks for few keys at first, since most callers want only the newest.
	firstListing, largestListing = 16, 1000
	// mostIdlePages is how many pages in a row may bring no new key. A bucket gives empty ones where it has many delete markers.
	mostIdlePages = 1000
)

var errBrokenListing = errors.New("the store's listing cannot be read to its end")

// A listingPage has keys that no earlier page had.
type listingPage struct {
	keys []string
	last bool
}

// A pageReader is Objects.List.
type pageReader func(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, _ error)

// listPages yields what is directly under a prefix. A folder's key ends in "/". size is that of the first page, and laterSize of the rest.
func listPages(ctx context.Context, read pageReader, prefix string, size, laterSize int) iter.Seq2[listingPage, error] {
	return func(yield func(listingPage, error) bool) {
		// A tool that makes a folder in a bucket writes an empty object, which is listed under its own name.
		seen, tokens := map[string]bool{prefix: true}, map[string]bool{}
		var token []byte
		for idle := 0; ; size = laterSize {
			listed, next, err := read(ctx, prefix, token, size)
			page := listingPage{last: len(next) == 0}
			for _, key := range listed {
				if key = childOf(prefix, key); !seen[key] {
					seen[key], page.keys = true, append(page.keys, key)
				}
			}
			if idle++; len(page.keys) > 0 {
				idle = 0
			}
			if err == nil && !page.last && idle > 0 && (tokens[string(next)] && idle > 2 || idle > mostIdlePages) {
				err = fmt.Errorf("%w: it repeats its pages of %s", errBrokenListing, prefix)
			}
			if !yield(page, err) || err != nil || page.last {
				return
			}
			token, tokens[string(next)] = next, true
		}
	}
}

// childOf returns the file or folder directly under a prefix that has a key, or else the prefix.
func childOf(prefix, key string) string {
	rest, under := strings.CutPrefix(key, prefix)
	if !under {
		return prefix
	}
	if folder, _, deeper := strings.Cut(rest, "/"); deeper {
		return prefix + folder + "/"
	}
	return key
}

// keys lists what is directly under a prefix, in the store's order.
func (s *Store) keys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for page, err := range listPages(ctx, s.listPage, prefix, largestListing, largestListing) {
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range page.keys {
				if !yield(key, nil) {
					return
				}
			}
		}
	}
}

// A numbering says which names under a prefix are those of recordings, clips or packs.
type numbering struct {
	suffix      string
	first, last uint32
}

// Each range is far larger than any channel needs. It leaves out other tools' names that look like a key, such as 20270101.
var (
	recordingNumbers = numbering{"/", 1, 1 << 28}
	lateNumbers      = numbering{"/", FirstLate, FirstLate + 1<<28}
	clipNumbers      = numbering{"/", FirstClip, FirstClip + 1<<28}
	packNumbers      = numbering{packSuffix, 1, 1 << 28}
)

// name inverts the number, so that a sorted listing begins with the newest.
func (n numbering) name(number uint32) string { return fmt.Sprintf("%08x%s", ^number, n.suffix) }

// parse also passes over what an interrupted write leaves: a draft in a folder, and in MinIO an empty prefix with the pack's name.
func (n numbering) parse(name string) (number uint32, ok bool) {
	inverted, _ := strconv.ParseUint(strings.TrimSuffix(name, n.suffix), 16, 32)
	number = ^uint32(inverted)
	return number, n.first <= number && number <= n.last && n.name(number) == name
}

// numbers lists the recordings, clips or packs under a prefix, newest first.
// It reads the whole listing before it yields any, unless the store has shown that it sorts.
func (s *Store) numbers(ctx context.Context, prefix string, kind numbering) iter.Seq2[uint32, error] {
	newestFirst := func(a, b uint32) int { return cmp.Compare(b, a) }
	return func(yield func(uint32, error) bool) {
		var all []uint32
		yielded, pages := 0, 0
		for page, err := range listPages(ctx, s.listPage, prefix, firstListing, largestListing) {
			for _, key := range page.keys {
				if number, ok := kind.parse(strings.TrimPrefix(key, prefix)); ok {
					all = append(all, number)
				}
			}
			switch pages++; {
			case err != nil:
			case !slices.IsSortedFunc(all, newestFirst):
				if s.order.noteUnsorted(prefix); yielded > 0 {
					err = fmt.Errorf("the store listed %s out of order; try again", prefix)
				}
			case page.last && pages > 1 && len(all) > firstListing:
				s.order.sorted.Store(true)
			}
			if err != nil {
				yield(0, err)
				return
			}
			if !page.last && (!s.order.isSorted() || len(all) < firstListing/2) {
				continue
			}
			for slices.SortFunc(all, newestFirst); yielded < len(all); yielded++ {
				if !yield(all[yielded], nil) {
					return
				}
			}
		}
	}
}

// A listingOrder is what a store's listings have shown so far.
type listingOrder struct {
	// sorted is set by a listing of several pages that was in order, and unsorted by any that was not.
	sorted, unsorted atomic.Bool
	warning          sync.Once
}

func (o *listingOrder) isSorted() bool { return o.sorted.Load() && !o.unsorted.Load() }

func (o *listingOrder) noteUnsorted(prefix string) {
	o.unsorted.Store(true)
	o.warning.Do(func() {
		slog.Info("the store does not sort its listings, so each is read whole, which takes more requests", "prefix", prefix)
	})
}
