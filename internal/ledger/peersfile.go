package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// A folder from when its node was the only one names nobody to ask whether it is old, and nor may the network file.
// So the archive's disk has the addresses of the node's peers. See journal/decisions/ledger/limits-of-restores.md.

// lastWritePatience is how long a hung disk may keep a node from stopping.
const lastWritePatience = 2 * time.Second

// A PeersFile has one address on each line.
type PeersFile string

// PeersFile returns that of one node. Several nodes and networks may share an archive's folder.
func (c Config) PeersFile(network proof.Key, node string) PeersFile {
	return PeersFile(filepath.Join(c.archiveDir(), fmt.Sprintf("%s.%x.peers", node, network[:4])))
}

// Remove is for a node that begins a new history, with the members that staff have named.
func (f PeersFile) Remove() error { return unlessMissing(os.Remove(string(f))) }

func (f PeersFile) read() ([]string, error) {
	text, err := os.ReadFile(string(f))
	return strings.Fields(string(text)), unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// keepPeersFile writes nothing until the node has recovered, since its own list may be the old one.
// It looks once more as it ends: a node that was just left alone would otherwise wait, at its next start, for those that were removed.
func (s *service) keepPeersFile(ctx context.Context, f PeersFile) {
	var written *string
	recovered := false
	update := func() {
		if recovered = recovered || s.node.Status(moneyGroup).Serving; !recovered {
			return
		}
		if text := strings.Join(s.peers(), "\n") + "\n"; written == nil || *written != text {
			if err := durable.WriteFile(string(f), []byte(text), 0o600); err != nil {
				slog.Debug("could not write the peers' addresses", "error", err) // The archive reports its disk's failure.
				return
			}
			written = &text
		}
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		pace.Repeat(ctx, 2*pace.Beat, update)
		update()
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(lastWritePatience):
	}
}
