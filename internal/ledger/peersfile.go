package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A folder from when its node was the only one names nobody to ask whether it is old, and nor may the network file.
// So the archive's disk has the addresses of the node's peers. See journal/decisions/ledger/limits-of-restores.md.

// lastWritePatience is how long a hung disk may keep a node from stopping.
const lastWritePatience = 2 * time.Second

// versionPrefix begins the line that tells whether the file or the node's folder is the newer.
const versionPrefix = "version="

// A PeersFile has one address on each line, and from version 9 a last line with their version.
type PeersFile string

// PeersFile returns that of one node. Several nodes and networks may share an archive's folder.
func (c Config) PeersFile(network proof.Key, node string) PeersFile {
	return PeersFile(filepath.Join(c.archiveDir(), fmt.Sprintf("%s.%x.peers", node, network[:4])))
}

// Remove is for a node that begins a new history, with the members that staff have named.
func (f PeersFile) Remove() error { return unlessMissing(os.Remove(string(f))) }

func (f PeersFile) read() (peers raft.KnownPeers, _ error) {
	text, err := os.ReadFile(string(f))
	for line := range strings.FieldsSeq(string(text)) {
		if number, isVersion := strings.CutPrefix(line, versionPrefix); isVersion {
			peers.Version, _ = strconv.ParseUint(number, 10, 64) // Without it, the node asks them all.
		} else {
			peers.Addresses = append(peers.Addresses, line)
		}
	}
	return peers, unlessMissing(err)
}

func (s *service) peersText() string {
	peers := s.node.OtherMembers()
	text := strings.Join(peers.Addresses, "\n") + "\n"
	if s.machine.ActiveVersion() >= version.V9 { // The last release would take it for an address.
		text += fmt.Sprintln(versionPrefix + strconv.FormatUint(peers.Version, 10))
	}
	return text
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// keepPeersFile writes nothing until the node has recovered, since its own list may be the old one.
// It looks once more as it ends, so that the file is whole after a clean stop.
func (s *service) keepPeersFile(ctx context.Context, f PeersFile) {
	var written *string
	recovered := false
	update := func() {
		if recovered = recovered || s.node.Status(moneyGroup).Serving; !recovered {
			return
		}
		if text := s.peersText(); written == nil || *written != text {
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
