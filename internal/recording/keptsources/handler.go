package keptsources

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

const (
	// KeepPath takes a Header and its bytes from a gateway or a recorder. It must be served while the ledger is out.
	KeepPath = "/sources/1/keep"
	// LackingPath takes the names of sources from a recorder, and answers of each whether it is wanted here. It must be served then too.
	LackingPath = "/sources/1/lacking"
	// WaitingPath takes the JSON of a library.Recording from an admin. It answers how many of that one's sources cannot be stored yet.
	WaitingPath = "/sources/1/waiting"

	maxQuestionBytes = 4 << 10
)

// Handler serves the three paths. roleOf returns the role of the key that made a request.
func (k *Keeper) Handler(roleOf func(*http.Request) proof.Role) http.HandlerFunc {
	memory := semaphore.NewWeighted(k.MemoryBytes)
	return func(w http.ResponseWriter, r *http.Request) {
		switch role := roleOf(r); {
		case r.URL.Path == KeepPath && (role == proof.RoleGateway || role == proof.RoleRecorder):
			answer(w, nil, k.take(w, r, memory))
		case r.URL.Path == LackingPath && role == proof.RoleRecorder:
			var asked lackingQuestion
			err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxNamesBytes)).Decode(&asked)
			answer(w, k.disk.lacks(asked), err)
		case r.URL.Path == WaitingPath && role == proof.RoleAdmin:
			count, err := k.countWaiting(w, r)
			answer(w, count, err)
		default:
			http.Error(w, "only a gateway or a recorder may send kept sources, and only an admin may have them stored", http.StatusForbidden)
		}
	}
}

func answer(w http.ResponseWriter, value any, err error) {
	switch {
	case errors.Is(err, ErrNoRoom):
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		_ = json.NewEncoder(w).Encode(value) // It fails only if the caller has left.
	}
}

func (k *Keeper) take(w http.ResponseWriter, r *http.Request, memory *semaphore.Weighted) error {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(copyTimeout))
	header, rest, err := readHeader(r.Body)
	if err != nil {
		return err
	}
	needed := min(2*int64(header.Bytes), k.MemoryBytes) // The disk joins the header to a copy.
	if err := memory.Acquire(r.Context(), needed); err != nil {
		return err
	}
	defer memory.Release(needed)
	data, err := header.readData(rest, k.Network)
	if err != nil {
		return err
	}
	return k.disk.add(header, data)
}

func (k *Keeper) countWaiting(w http.ResponseWriter, r *http.Request) (int, error) {
	var asked library.Recording
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxQuestionBytes)).Decode(&asked); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), flushTimeout*2/3)
	defer cancel()
	waiting, err := k.settle(ctx, asked.Channel)
	if ctx.Err() != nil { // A long outage leaves more than one call can store.
		return len(k.disk.sourcesOf(asked.Channel)), nil
	}
	return waiting[asked.ID], err
}
