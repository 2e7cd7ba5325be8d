package sim

import (
	"bytes"
	"context"
	"sync"
	"time"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// window is how long an entry stays listed.
const window = 20 * time.Second

// A playlistGroup is the real machine under one leader after another. It has a quorum whenever the cell has.
type playlistGroup struct {
	w *world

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

// hearRestore takes the money group's dates, or nil while it has yet to date a restore.
func (g *playlistGroup) hearRestore(restored *playlist.Restored) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unknown = restored == nil; !g.unknown {
		g.restored = *restored
	}
}

func (g *playlistGroup) serves() bool { return !g.unknown && g.w.net.passes(atCell, atCell) }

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

// run commits a gateway's command, and shows the oracle each one that is applied.
func (g *playlistGroup) run(ctx context.Context, from string, cmd *playlistv1.Command) (playlist.Result, error) {
	g.mu.Lock()
	restored := g.restored
	g.mu.Unlock()
	return call(ctx, g.w, from, atCell, cmd, func(_ context.Context, cmd *playlistv1.Command) (playlist.Result, error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.serves() || g.restored != restored { // A link does not outlast a restore.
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
	for _, c := range channels {
		if encoded, _ := g.machine.Since(c.name, playview.Cursor{}); encoded != nil {
			change, err := playview.DecodeChange(encoded)
			must(err)
			view, _ := change.Merge(nil)
			g.w.seePlaylist(c.name, view)
		}
	}
}
