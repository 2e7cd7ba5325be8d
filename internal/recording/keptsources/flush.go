package keptsources

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// These leave most of an API call's time for reading the index.
const listTimeout, flushTimeout = 2 * time.Second, 3 * time.Second

// A Backlog says what the store may still lack of a recording's sources.
type Backlog struct {
	// Waiting is the most that one recorder has on its disk, and Silent names those that did not say.
	Waiting int
	Silent  []string
}

// A flush gathers the recorders' answers.
type flush struct {
	transport http.RoundTripper
	question  []byte

	mu      sync.Mutex
	waiting int
	// answered has every recorder that any cell knows of, and revoked those that any knows to be.
	answered map[string]bool
	revoked  []string
}

// Flush has every recorder store what it can of a recording's sources now. It needs an admin's key.
// It asks those of all cells, by the cells' numbers, since a source stays where it was kept when its channel moves.
func Flush(ctx context.Context, transport http.RoundTripper, cells map[uint32]library.RecorderLister, of library.Recording) Backlog {
	f := &flush{transport: transport, answered: map[string]bool{}}
	f.question, _ = json.Marshal(of) // It has no field that can fail.
	var asking sync.WaitGroup
	for number, cell := range cells {
		asking.Go(func() { f.askCell(ctx, number, cell) })
	}
	asking.Wait()
	maps.DeleteFunc(f.answered, func(name string, answered bool) bool { return answered || slices.Contains(f.revoked, name) })
	return Backlog{f.waiting, slices.Sorted(maps.Keys(f.answered))}
}

func (f *flush) askCell(ctx context.Context, number uint32, cell library.RecorderLister) {
	listing, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	listed, err := cell.ListRecorders(listing, new(v1.ListRecordersRequest))
	if err != nil {
		f.note(fmt.Sprint("the recorders of cell ", number), 0, false)
		return
	}
	// A node that has restarted lists only those that have called it since.
	for _, name := range listed.EverSeen {
		f.note(name, 0, false)
	}
	ctx, cancel = context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, recorder := range listed.Recorders {
		asking.Go(func() {
			var count int
			err := post(ctx, f.transport, recorder, WaitingPath, bytes.NewReader(f.question), &count)
			f.note(recorder.Name, count, err == nil)
		})
	}
	asking.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.revoked = append(f.revoked, listed.Revoked...)
}

func (f *flush) note(name string, waiting int, answered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting, f.answered[name] = max(f.waiting, waiting), f.answered[name] || answered
}
