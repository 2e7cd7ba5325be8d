package recording_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A pager cuts a folder's whole listing into pages. from is the number in the token, and next is 0 after the last page.
type pager func(all []string, from, size int) (page []string, next int)

func plainPages(all []string, from, size int) ([]string, int) {
	if from+size >= len(all) {
		return all[min(from, len(all)):], 0
	}
	return all[from : from+size], from + size
}

func byHash(all []string) []string {
	return slices.SortedFunc(slices.Values(all), func(a, b string) int {
		return strings.Compare(proof.Sum([]byte(a)).String(), proof.Sum([]byte(b)).String())
	})
}

type pagedFolder struct {
	recording.Objects
	pages    pager
	requests atomic.Int32
}

func (p *pagedFolder) List(ctx context.Context, prefix string, token []byte, size int) ([]string, []byte, error) {
	p.requests.Add(1)
	all, _, err := p.Objects.List(ctx, prefix, nil, size)
	from, _ := strconv.Atoi(string(token))
	page, next := p.pages(all, from, size)
	if next == 0 {
		return page, nil, err
	}
	return page, []byte(strconv.Itoa(next)), err
}

func pagedStore(t *testing.T, pages pager) (*recording.Store, *pagedFolder) {
	store, _ := storeWith(t, 0)
	paged := &pagedFolder{Objects: store.Objects, pages: pages}
	store.Objects = paged
	return store, paged
}

// recordPacks reads the first recording's place from the store before each pack.
func recordPacks(t *testing.T, store *recording.Store, packs int) {
	require.NoError(t, store.Write(t.Context(), nextPack(recording.Begin(first, false), 1, false)))
	for range packs - 1 {
		tip, err := store.Newest(t.Context(), first.Channel)
		require.NoError(t, err)
		require.NoError(t, store.Write(t.Context(), nextPack(tip, 1, false)))
	}
}

func TestARecordingIsWholeHoweverTheStorePagesItsListings(t *testing.T) {
	for name, pages := range map[string]pager{
		"in no order": func(all []string, from, size int) ([]string, int) { return plainPages(byHash(all), from, size) },
		"oldest first": func(all []string, from, size int) ([]string, int) {
			slices.Reverse(all)
			return plainPages(all, from, size)
		},
		"sorted only within a page": func(all []string, from, size int) ([]string, int) {
			page, next := plainPages(byHash(all), from, size)
			return slices.Sorted(slices.Values(page)), next
		},
		"one key at a time": func(all []string, from, _ int) ([]string, int) { return plainPages(all, from, 1) },
		"with empty pages": func(all []string, from, _ int) ([]string, int) {
			if from%2 == 0 {
				return nil, from + 1
			}
			page, next := plainPages(all, from/2, 3)
			return page, 2 * next
		},
		"with pages that overlap": func(all []string, from, size int) ([]string, int) {
			page, next := plainPages(all, from, size)
			return slices.Concat(all[max(from-2, 0):from], page), next
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, _ := pagedStore(t, pages)
			require.NoError(t, store.Probe(t.Context()))
			recordPacks(t, store, 40)
			requireEntries(t, store, first, 40)
			require.NoError(t, store.Delete(t.Context(), first))
			require.Len(t, filesOfFirst(store), 1, "only the tombstone is left")
		})
	}
}

func filesOfFirst(store *recording.Store) []string {
	files, _ := filepath.Glob(filepath.Join(store.Folder, first.Channel.Prefix(), "fffffffe", "*"))
	return files
}

func TestAStoreThatSortsIsAskedForOnePageForEachPack(t *testing.T) {
	store, folder := pagedStore(t, plainPages)
	recordPacks(t, store, 40)
	tip, err := store.Newest(t.Context(), first.Channel)
	require.NoError(t, err)
	before := folder.requests.Load()
	require.NoError(t, store.Write(t.Context(), nextPack(tip, 1, false)))
	require.Equal(t, before+1, folder.requests.Load())
}

func firstPageForEver(all []string, _, size int) ([]string, int) { return plainPages(all, 0, size) }

func onlyTheFirstKey(all []string, _, _ int) ([]string, int) { return all[:min(len(all), 1)], 0 }

func TestAStoreThatCannotListToTheEndIsRefused(t *testing.T) {
	for cause, pages := range map[string]pager{"repeats its pages": firstPageForEver, "leave out objects": onlyTheFirstKey} {
		store, _ := pagedStore(t, pages)
		err := store.Probe(t.Context())
		require.ErrorAs(t, err, new(recording.MisconfiguredError))
		require.ErrorContains(t, err, cause)
	}
}

func TestAListingThatIsCutShortLosesNoVideoAndLeavesNoneBehind(t *testing.T) {
	store, folder := pagedStore(t, onlyTheFirstKey)
	recordPacks(t, store, 5)
	requireEntries(t, store, first, 5)

	folder.pages = func(all []string, _, _ int) ([]string, int) { return all[:min(len(all), 2)], 0 }
	require.NoError(t, store.Delete(t.Context(), first))
	require.Len(t, filesOfFirst(store), 1)
}

func TestOtherToolsObjectsAreNotTakenForRecordings(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		ctx, channel := t.Context(), first.Channel.Prefix()
		foreign := []string{
			"v1/recordings/.DS_Store", "v1/recordings/New Folder/a/0000000000000001/x", "v1/recordings/kestrel/demo/7/fffffff0/fffffffe.pack",
			"v1/recordings/kestrel/100% & <more>+/x", "v1/live/kestrel.demo.7.9", channel + "20270101/fffffffe.pack", channel + "FFFFFFF0/fffffffe.pack",
			channel + "ff/fffffffe.pack", channel + "clips/00000000/fffffffe.pack", channel + "fffffffe/20270101.pack", channel + "fffffffe/fffffff0",
			channel + "fffffffe/@eaDir/index",
		}
		if store.Folder == "" {
			foreign = append(foreign, "v1/recordings/", "v1/recordings/kestrel/", "v1/live/", channel, channel+"fffffffe/", "v1/recordings/\x01")
		}
		for _, key := range foreign {
			require.NoError(t, store.Objects.Create(ctx, key, nil), key)
		}
		recordPacks(t, store, 3)
		requireEntries(t, store, first, 3)

		var found []any
		note := func(item any, err error) bool {
			require.NoError(t, err)
			found = append(found, item)
			return len(found) < 10
		}
		store.Channels(ctx, "")(func(c recording.Channel, err error) bool { return note(c, err) })
		store.Recordings(ctx, first.Channel)(func(r recording.Ref, err error) bool { return note(r, err) })
		store.Clips(ctx, first.Channel)(func(r recording.Ref, err error) bool { return note(r, err) })
		require.Equal(t, []any{first.Channel, first}, found)
		live, err := store.Live(ctx)
		require.NoError(t, err)
		require.Empty(t, live)

		require.NoError(t, store.Forget(ctx, first))
		_, err = store.Head(ctx, first)
		require.ErrorIs(t, err, recording.ErrNotFound)
	})
}

func TestAnAccountsFolderMayBeALinkToAnotherDisk(t *testing.T) {
	store, _ := storeWith(t, 1)
	account, elsewhere := filepath.Join(store.Folder, "v1/recordings/kestrel"), filepath.Join(t.TempDir(), "kestrel")
	require.NoError(t, os.Rename(account, elsewhere))
	require.NoError(t, os.Symlink(elsewhere, account))
	var found []string
	for channel, err := range store.Channels(t.Context(), "") {
		found = append(found, fmt.Sprint(channel, err))
	}
	require.Equal(t, []string{fmt.Sprint(first.Channel, nil)}, found)
}

func TestAFolderWithTheNextPacksNameFailsOnlyOneWrite(t *testing.T) {
	store, tip := storeWith(t, 1)
	require.NoError(t, store.Objects.Create(t.Context(), first.Channel.Prefix()+"fffffffe/fffffffd.pack/x", nil))
	pack := nextPack(tip, 1, false)
	require.ErrorIs(t, store.Write(t.Context(), pack), recording.ErrExists)
	require.NoError(t, store.Write(t.Context(), pack))
	require.ErrorIs(t, store.Write(t.Context(), pack), recording.ErrExists)
	requireEntries(t, store, first, 3)
}
