package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// claimLimit is short, since the gateways go on dropping segments while a recorder starts.
const claimLimit = 5 * time.Second

// A checkedStore is the one that a recorder last found to work. It is kept in the recorder's folder.
type checkedStore struct {
	Location string    `json:"location"`
	Network  proof.Key `json:"network"`
	ID       string    `json:"id"`
}

// openStore refuses a store that does not work. But one that worked at the last start, and is now only silent, is in an outage.
func openStore(ctx context.Context, config Config, network proof.Key) (store *recording.Store, id string, err error) {
	if store, err = recording.Open(config.Store, recording.Credentials{AccessKey: config.AccessKey, SecretKey: config.SecretKey}); err != nil {
		return nil, "", fmt.Errorf("recorder.store: %w", err)
	}
	var last checkedStore
	path := filepath.Join(config.Dir, "store.json")
	if text, err := os.ReadFile(path); err == nil {
		_ = json.Unmarshal(text, &last) // A damaged file is as good as none.
	}
	workedBefore := last.Location == config.Store && last.Network == network
	limit := storeLimit / 2
	if workedBefore {
		limit = claimLimit
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	id, err = store.Claim(ctx, network)
	if _, misconfigured := errors.AsType[recording.MisconfiguredError](err); misconfigured || err != nil && !workedBefore {
		return nil, "", fmt.Errorf("recorder.store %s: %w", config.Store, err)
	}
	if err != nil {
		slog.Warn("the store does not answer, so segments will wait on this recorder's disk", "error", err)
		return store, last.ID, nil
	}
	if checked := (checkedStore{config.Store, network, id}); checked != last {
		text, _ := json.Marshal(checked)
		if err := errors.Join(os.MkdirAll(config.Dir, 0o700), durable.WriteFile(path, text, 0o600)); err != nil {
			return nil, "", fmt.Errorf("recorder.dir: %w", err)
		}
	}
	return store, id, nil
}
