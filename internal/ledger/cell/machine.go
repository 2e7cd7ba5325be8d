// Package cell keeps a network's gateways working while the money group is silent.
//
// A cell is the playlist groups, and a little state of its own: the bans and staff's orders that the money group may lack, the
// revoked keys, and the oldest copy of the money group on which a gateway may still work. Machine is that state, and does no I/O.
// Server runs it on a node. See journal/decisions/ledger/cells.md.
package cell

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/standby"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// Hooks run inside Apply and Restore, so they must be quick and must not call the machine.
type Hooks struct {
	// Applied is given each entry, the hash of the state before it, and the count of entries after it.
	Applied func(follows []byte, count uint64, entry []byte)
	// Jumped follows the loading of a snapshot.
	Jumped func()
}

// A Machine is a cell's state. Its reads are safe beside Apply. Its records are replaced and never changed in place, so callers must not change them.
type Machine struct {
	// Hooks must be set before the first command.
	Hooks Hooks
	// Standby shares the log, and does its own locking.
	Standby standby.State

	mu    sync.RWMutex
	state *cellv1.Snapshot
}

// New returns an empty machine.
func New() *Machine { return &Machine{state: new(cellv1.Snapshot)} }

// Encode turns a command into an entry for the log.
func Encode(cmd *cellv1.Command) []byte {
	cmd.Version = max(cmd.Version, version.V8)
	return pbconv.Append([]byte{firstByte}, cmd)
}

// RestoreCommand returns the entry that must follow a backup's last, or nil if the cell is empty.
func (m *Machine) RestoreCommand() []byte {
	if m.Mark().GetCount() == 0 {
		return nil
	}
	return Encode(&cellv1.Command{Change: &cellv1.Command_Restore{Restore: &cellv1.Restore{}}})
}

// A Result is what Apply returns.
type Result struct {
	Reply proto.Message
	Err   error
}

// Apply runs an entry made by Encode, and returns a Result. For one that it cannot read it returns an error, and the node must stop.
func (m *Machine) Apply(entry []byte) any {
	var cmd cellv1.Command
	err := proto.Unmarshal(entry[1:], &cmd)
	if tooOld := version.Check(cmd.Version); tooOld != nil {
		return tooOld
	} else if err != nil || cmd.Change == nil {
		return fmt.Errorf("a cell's command of version %d is damaged, or of a kind that this build does not know", cmd.Version)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	before, entryHash := m.state.GetMark(), proof.Sum(entry)
	hash := proof.Sum(slices.Concat(before.GetHash(), entryHash[:]))
	m.state.Version, m.state.Mark = max(m.state.Version, cmd.Version), &cellv1.Mark{Count: before.GetCount() + 1, Hash: hash[:]}
	reply, err := m.apply(&cmd)
	if m.Hooks.Applied != nil {
		m.Hooks.Applied(before.GetHash(), m.state.Mark.Count, entry)
	}
	return Result{reply, err}
}

func (m *Machine) apply(cmd *cellv1.Command) (proto.Message, error) {
	switch c := cmd.Change.(type) {
	case *cellv1.Command_Ban:
		return nil, m.ban(c.Ban)
	case *cellv1.Command_Order:
		if c.Order.Id == 0 {
			return m.leap(c.Order)
		}
		return m.order(c.Order, cmd.UnixMs)
	case *cellv1.Command_Floor:
		return nil, m.raiseFloor(c.Floor)
	case *cellv1.Command_Settle:
		m.settle(c.Settle)
	case *cellv1.Command_Leasing:
		m.state.Leasing = c.Leasing
	case *cellv1.Command_Restore:
		m.restore()
	case *cellv1.Command_Standby:
		return m.Standby.Apply(c.Standby)
	}
	return nil, nil
}

// Mark names the last command. It is nil before the first.
func (m *Machine) Mark() *cellv1.Mark {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.state.Mark
}

// Life names that of the money group. It is 0 until the cell has heard of it, and from a restore until it hears of the next.
func (m *Machine) Life() int64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.life()
}

func (m *Machine) life() int64 {
	if m.state.Restored {
		return 0
	}
	return m.state.LifeUnixMs
}

// Leasing reports whether a gateway may have a lease from the cell.
func (m *Machine) Leasing() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.state.Leasing
}

// Revoked returns the holders whose keys are refused. Once the cell has a Life, it has every revocation that has returned.
func (m *Machine) Revoked() []*pb.Holder {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.state.Revoked)
}

// IsRevoked looks one holder up in Revoked.
func (m *Machine) IsRevoked(role proof.Role, name string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.hasRevoked(&pb.Holder{Role: role.String(), Name: name})
}

func (m *Machine) hasRevoked(h *pb.Holder) bool {
	return slices.ContainsFunc(m.state.Revoked, func(known *pb.Holder) bool { return known.Role == h.Role && known.Name == h.Name })
}
