package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// claimLimit is short, since the gateways go on dropping segments while a recorder starts.
const claimLimit = 5 * time.Second

// A StoreClaim settles with the ledger which store is the network's. Until that one answers, the recorder spools.
type StoreClaim struct {
	Store   *recording.Store
	Network proof.Key
	// Location is the recorder's setting. File keeps the ledger's word, for when the ledger has lost it or cannot store it yet.
	Location, File string

	mu sync.Mutex
	// id is told to the ledger. It is empty if the store's label could not be read.
	id      string
	settled bool
}

type rememberedStore struct {
	recording.Label
	Location string `json:"location"`
}

// Open finds the ID to tell the ledger. It fails if a store that has never worked here refuses the recorder.
func (c *StoreClaim) Open(ctx context.Context) error {
	var last rememberedStore
	data, _ := os.ReadFile(c.File) // Without it, the label or the ledger says.
	if json.Unmarshal(data, &last) == nil && last.Network == c.Network && last.Location == c.Location {
		c.id = last.ID
		return nil
	}
	if err := c.identify(ctx, c.Store.ReadID); errors.As(err, new(recording.MisconfiguredError)) {
		return err
	}
	return nil
}

func (c *StoreClaim) identify(ctx context.Context, readID func(context.Context, proof.Key) (string, error)) error {
	ctx, cancel := context.WithTimeout(ctx, claimLimit)
	defer cancel()
	id, err := readID(ctx, c.Network)
	if err == nil {
		err = c.Store.Probe(ctx)
	}
	if err != nil {
		return fmt.Errorf("recorder.store %s: %w", c.Location, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.settled {
		c.id = id
	}
	return nil
}

func (c *StoreClaim) told() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.id
}

// settle takes the ID that a feed names. Only if neither it nor the recorder has one may the store be labelled as new.
func (c *StoreClaim) settle(ctx context.Context, id string) error {
	if id == "" && c.told() == "" {
		return c.identify(ctx, c.Store.Claim)
	} else if id == "" {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	label := recording.Label{Network: c.Network, ID: id}
	if c.Store.Expect(label); c.settled {
		return nil
	}
	c.id, c.settled = id, true
	data, _ := json.Marshal(rememberedStore{label, c.Location}) // No field can fail.
	if err := durable.WriteFile(c.File, data, 0o600); err != nil {
		slog.Warn("the store's ID could not be kept on the recorder's disk", "error", err)
	}
	return nil
}

// refused takes the ledger's refusal of a call that told it an ID, and returns nil if another call may work.
func (c *StoreClaim) refused(ctx context.Context, told string, refusal error) error {
	if told != "" {
		_ = os.Remove(c.File) // The next start reads the label.
		return refusal
	}
	if err := c.identify(ctx, c.Store.ReadID); err != nil { // Another recorder may just have labelled it.
		return fmt.Errorf("%w; no recorder has used this location, so check it, or mount the store there", err)
	}
	return nil
}
