package sim

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// window is how long an entry stays listed.
const window = 20 * time.Second

// A playlistGroup is the real machine under one leader after another. It has a quorum whenever the cell has.
type playlistGroup struct {
	w   *world
	end string

	mu      sync.Mutex
	machine *playlist.Machine
	epoch   uint64
	began   time.Time
	// backup is an old state, to which a restore goes back.
	backup []byte
	// restored is what the money group says of its last restore. The group commits nothing while that is unknown.
	restored playlist.Restored
	unknown  bool
}

func (g *playlistGroup) snapshot() []byte {
	var snapshot bytes.Buffer
	must(g.machine.Freeze()(&snapshot))
	return snapshot.Bytes()
}

// elect has a new node load a snapshot: of this moment, or the backup.
func (g *playlistGroup) elect(fromBackup bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	snapshot := g.snapshot()
	if fromBackup {
		snapshot = g.backup
	} else if g.backup == nil || g.w.oneIn(3) {
		g.backup = snapshot
	}
	g.machine, g.began = playlist.NewMachine(), time.Time{}
	must(g.machine.Restore(snapshot))
}

func (g *playlistGroup) lastBackup() []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.backup
}

// hearRestore takes the money group's dates, or nil while it has yet to date a restore.
func (g *playlistGroup) hearRestore(restored *playlist.Restored) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unknown = restored == nil; !g.unknown {
		g.restored = *restored
	}
}

func (g *playlistGroup) serves() bool { return !g.unknown && g.w.net.passes(g.end, g.end) }

// commit needs the lock. Every gateway's clock counts from the simulation's start.
func (g *playlistGroup) commit(commands ...*playlistv1.Command) playlist.Outcome {
	now := time.Since(g.w.began).Milliseconds()
	batch := &playlistv1.Batch{Version: version.Newest, UnixMs: uint64(time.Now().UnixMilli()), Commands: commands, Restored: g.restored.Proto()}
	if batch.Begins = g.began.IsZero(); batch.Begins {
		g.epoch, g.began = g.epoch+1, time.Now()
		for _, host := range g.w.gateways {
			if process := host.process.Load(); process != nil {
				batch.Readings = append(batch.Readings, playlist.Reading{Clock: process.clock, Ms: now}.Proto())
			}
		}
	}
	batch.Epoch, batch.Elapsed = g.epoch, uint64(time.Since(g.began).Milliseconds())
	for _, cmd := range commands {
		if cmd.Clock != 0 {
			cmd.AgeMs = uint32(now - cmd.ClockMs)
		}
		if decide := cmd.GetDecide(); decide != nil {
			decide.Until = uint64(g.machine.Now().Add(window))
		}
	}
	return g.machine.Apply(batch)
}

// control is playlink.Server.Control.
func (g *playlistGroup) control(channel string, control playlist.ChannelControl) (applied bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.machine.HasControl(channel, control) && g.serves() {
		g.commit(&playlistv1.Command{Channel: channel, Op: &playlistv1.Command_ChannelControl{ChannelControl: control.Proto()}})
	}
	return g.machine.HasControl(channel, control)
}

// enforced is playlink.Server.Enforced.
func (g *playlistGroup) enforced(channel string) (control playlist.ChannelControl, isStale bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.Enforced(channel)
}

// heldOrders is playlink.Server.CellOrders.
func (g *playlistGroup) heldOrders() map[string][]playlist.CellOrder {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.CellOrders()
}

// resetControls is playlink.Server.ResetControls.
func (g *playlistGroup) resetControls(controlOf func(string) playlist.ChannelControl) (done bool) {
	g.mu.Lock()
	if g.serves() && g.machine.RestoreEpoch() < g.restored.Epoch {
		g.commit()
	}
	stale := g.machine.StaleControls()
	g.mu.Unlock()
	for _, channel := range stale {
		reset := &playlistv1.Command{Channel: channel, Op: &playlistv1.Command_ResetControl{ResetControl: controlOf(channel).Proto()}}
		if g.commitIfOwed(reset, func() bool { return true }) != nil {
			return false
		}
	}
	return true
}

func (g *playlistGroup) commitIfOwed(cmd *playlistv1.Command, owed func() bool) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.serves() {
		return errUnavailable
	}
	if owed() {
		g.commit(cmd)
	}
	return nil
}

func (g *playlistGroup) hasReleased(channel string) (epoch uint32, released bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.HasReleased(channel)
}

func (g *playlistGroup) release(channel string, epoch uint32) (handover []byte, _ error) {
	cmd := &playlistv1.Command{Channel: channel, Op: &playlistv1.Command_Release{Release: &playlistv1.Release{Epoch: epoch}}}
	err := g.commitIfOwed(cmd, func() bool { return g.machine.MayRelease(channel, epoch) })
	g.mu.Lock()
	defer g.mu.Unlock()
	if last, released := g.machine.HasReleased(channel); err == nil && (!released || last != epoch) {
		err = money.Refuse(money.Unmet, "it has been on air too lately")
	}
	return g.machine.Handover(channel), err
}

func (g *playlistGroup) adopt(channel string, adopt *playlistv1.Adopt) error {
	cmd := &playlistv1.Command{Channel: channel, Op: &playlistv1.Command_Adopt{Adopt: adopt}}
	return g.commitIfOwed(cmd, func() bool { return g.machine.MayAdopt(channel, adopt.Epoch) })
}

// run commits a gateway's command, and shows the oracle each one that is applied.
func (g *playlistGroup) run(ctx context.Context, from *gateway, cmd *playlistv1.Command) (playlist.Result, error) {
	return call(ctx, g.w, from.name, g.end, cmd, func(_ context.Context, cmd *playlistv1.Command) (playlist.Result, error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.serves() || g.restored.Epoch != from.restoreEpoch { // A link does not outlast a restore.
			return playlist.Result{}, errUnavailable
		}
		result := g.commit(cmd).Results[0]
		g.w.seeCommand(cmd, result)
		return result, nil
	})
}

// show shows the oracle what a viewer would read of each channel.
func (g *playlistGroup) show() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.serves() {
		return
	}
	g.commit()
	for _, c := range g.w.channels {
		if encoded, _ := g.machine.Since(c.name, playview.Cursor{}); encoded != nil && g.isRead(c) {
			change, err := playview.DecodeChange(encoded)
			must(err)
			view, _ := change.Merge(nil)
			g.w.seePlaylist(c.name, view)
		}
	}
}

// isRead reports whether some gateway would answer a viewer from this group.
func (g *playlistGroup) isRead(c channel) bool {
	_, released := g.machine.HasReleased(c.name)
	return len(g.w.cells) == 1 || !released && slices.ContainsFunc(g.w.gateways, func(h *gatewayHost) bool {
		reader := h.process.Load()
		return reader != nil && reader.cell.playlists == g && reader.restoreEpoch == g.restored.Epoch && reader.has(c) && reader.registry.Covers(c.name) &&
			g.w.net.passes(reader.name, g.end) && !g.w.isOfLostMove(reader, c)
	})
}
