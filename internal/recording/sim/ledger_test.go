package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file has the money group and the cells. Each is one state machine that is either up or down.

const tickEvery = 200 * time.Millisecond

var admin = &moneyv1.Caller{Key: make([]byte, 32), Admin: true}

func hashOf(key string) []byte { return new(proof.Sum([]byte(key)))[:] }

func (w *world) commit(caller *moneyv1.Caller, cmd *moneyv1.Command) {
	cmd.Caller, cmd.Version, cmd.UnixMs = caller, version.Newest, time.Now().UnixMilli()
	must(w.money.Apply(money.Encode(cmd)).(money.Result).Err)
}

func (w *world) updateChannel(r *v1.UpdateChannelRequest) {
	w.with(func() { w.requests++; r.RequestId, r.Name = fmt.Sprint("request-", w.requests), channelName })
	w.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: r}})
}

func recorded(on bool) *v1.ChannelSettings {
	return &v1.ChannelSettings{Recording: &v1.RecordingSettings{Automatic: &on}}
}

// found creates the channel in the last cell.
func (w *world) found(cells int) {
	w.money, w.key = money.New(), channelName+".key-0"
	w.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}})
	owner := signers.Broadcaster.Key()
	w.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &v1.CreateAccountRequest{Name: accountName, Owner: owner[:]}}})
	for number := range uint32(cells) {
		if number > 0 {
			w.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_AddCell{AddCell: &v1.Cell{Number: number, History: 1}}})
		}
		c := &cell{world: w, number: number, machine: playlist.NewMachine()}
		c.machine.Chronicle(w.chronicle)
		c.comeUp()
		w.cells = append(w.cells, c)
		w.tasks.Go(func() { pace.Repeat(w.ctx, tickEvery, c.tick) })
	}
	chain := signers.Prove(channelName, 0, true)
	w.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: &v1.Channel{
		Name: channelName, Account: accountName, StreamKeyHash: hashOf(w.key), Settings: recorded(true), Cell: uint32(cells - 1),
		Certificate: canon.Marshal(&chain.Channel), Delegation: canon.Marshal(chain.Delegation),
	}}})
}

func (w *world) channel() *v1.Channel { return w.money.ChannelRecord(channelName) }

// home returns the channel's cell.
func (w *world) home() *cell { return w.cells[w.channel().Cell] }

// An onAir is what the history has of a broadcast.
type onAir struct {
	start *v1.BroadcastRecord_Start
	state *v1.BroadcastRecord_State
}

// chronicle runs under the lock.
func (w *world) chronicle(r *v1.BroadcastRecord) {
	if w.broadcasts[r.Number] == nil {
		w.broadcasts[r.Number] = new(onAir)
	}
	b := w.broadcasts[r.Number]
	if r.Start != nil && r.Start.UnixMs > b.start.GetUnixMs() {
		b.start = r.Start
	}
	if r.State != nil {
		b.state = r.State
	}
}

// library is the money group, as a recorder calls it.
type library struct{ *world }

func (l library) GetRetention(_ context.Context, r *v1.GetRetentionRequest) (*v1.GetRetentionResponse, error) {
	if l.hop(); read(l.world, &l.moneyDown) {
		return nil, errDown
	}
	reply := l.money.Retention(r)
	if reply.NowUnixMs = time.Now().UnixMilli(); reply.Orders == nil {
		return reply, nil
	}
	if !l.home().isUp() {
		return nil, errDown
	}
	l.with(func() {
		for _, number := range slices.Sorted(maps.Keys(l.broadcasts)) {
			if b := l.broadcasts[number]; b.start != nil && number >= r.GetOrdersFromBroadcast() {
				period := &v1.Period{FromUnixMs: b.start.UnixMs}
				if b.state.GetEndReason() != "" {
					period.UntilUnixMs = b.state.HeardUnixMs
				}
				reply.Orders.Broadcasts = append(reply.Orders.Broadcasts, &v1.ChannelOrders_Broadcast{Number: number, OnAir: period})
			}
		}
	})
	return reply, nil
}

func (library) AnnounceRecording(context.Context, *v1.AnnounceRecordingRequest) (*v1.AnnounceRecordingResponse, error) {
	return new(v1.AnnounceRecordingResponse), nil
}

// A cell implements roster.Playlists.
type cell struct {
	*world
	number    uint32
	gateways  []*host
	recorders []*recorderHost

	// The world's lock guards the rest. roster is nil while the cell is down. Its clock counts from epochBegan.
	machine    *playlist.Machine
	roster     *roster.Roster
	epoch      uint64
	epochBegan time.Time
	clocks     []uint64
	isLost     bool
}

func (c *cell) isUp() bool { return read(c.world, &c.roster) != nil }

func (c *cell) goDown() { set(c.world, &c.roster, nil) }

func (c *cell) comeUp() {
	c.with(func() {
		if c.isLost || c.roster != nil {
			return
		}
		c.roster, c.epoch, c.epochBegan = roster.New(), c.epoch+1, time.Now()
		batch := &playlistv1.Batch{Version: version.Newest, Epoch: c.epoch, Begins: true, UnixMs: uint64(time.Now().UnixMilli())}
		for _, clock := range c.clocks {
			batch.Readings = append(batch.Readings, &playlistv1.Reading{Clock: clock, Ms: c.ms(time.Now())})
		}
		c.machine.Apply(batch)
	})
}

// ms reads any gateway's clock.
func (w *world) ms(t time.Time) int64 { return t.Sub(w.born).Milliseconds() + time.Hour.Milliseconds() }

// apply runs a command, or only the clock. It needs the lock.
func (c *cell) apply(cmd *playlistv1.Command) (result playlist.Result) {
	batch := &playlistv1.Batch{
		Version: version.Newest, Epoch: c.epoch, Elapsed: uint64(time.Since(c.epochBegan).Milliseconds()), UnixMs: uint64(time.Now().UnixMilli()),
	}
	if cmd == nil {
		c.machine.Apply(batch)
		return result
	}
	if cmd.Channel = channelName; cmd.Clock != 0 {
		cmd.AgeMs = uint32(max(c.ms(time.Now())-cmd.ClockMs, 0))
	}
	if decide := cmd.GetDecide(); decide != nil {
		decide.Until = uint64(c.machine.Now()) + 600_000
	}
	batch.Commands = []*playlistv1.Command{cmd}
	outcome := c.machine.Apply(batch).Results[0]
	if outcome.Behind != 0 {
		cmd.Displaces = outcome.Behind
		return c.apply(cmd)
	}
	result, err := playlist.DecodeResult(outcome.Encode())
	must(err)
	return result
}

// control returns what the channel's playlist group must enforce.
func (w *world) control() playlist.ChannelControl {
	terms := w.money.TermsOf(channelName)
	return playlist.ChannelControl{
		Ends: uint64(terms.Ends), Suspended: terms.Suspended, Counted: playlist.CountedEndsOf(terms.Channel.CountedEnds), Fresh: true,
		Access: playview.AccessOf(terms.Channel, terms.AccessVersion), Recording: playlist.RecordingOrderOf(terms.Channel.Settings.GetRecording()),
	}
}

func (c *cell) tick() {
	if c.channel() == nil {
		return
	}
	control, hasChannel := c.control(), money.HasBeenIn(c.channel(), c.number)
	c.with(func() {
		if c.roster == nil {
			return
		}
		if c.apply(nil); len(c.machine.StaleControls()) > 0 {
			c.apply(&playlistv1.Command{Op: &playlistv1.Command_ResetControl{ResetControl: control.Proto()}})
		}
		if hasChannel && !c.machine.HasControl(channelName, control) {
			c.apply(&playlistv1.Command{Op: &playlistv1.Command_ChannelControl{ChannelControl: control.Proto()}})
		}
	})
}

func (c *cell) Active() (names []string) {
	c.with(func() { names = c.machine.AppendActive(nil) })
	return names
}

func (c *cell) Heard(within time.Duration) (names []string) {
	c.with(func() { names = c.machine.AppendHeard(nil, within) })
	return names
}

func (c *cell) Feed(channel string, next proof.Position) (feed playlist.Feed) {
	c.with(func() { feed = c.machine.Feed(channel, next) })
	return feed
}

func (*cell) Date() int64 { return time.Now().UnixMilli() }

// view is empty until the channel has broadcast here.
func (c *cell) view() *playview.View {
	var encoded []byte
	if c.with(func() { encoded, _ = c.machine.Since(channelName, playview.Cursor{}) }); encoded == nil {
		return new(playview.View)
	}
	change, err := playview.DecodeChange(encoded)
	must(err)
	view, _ := change.Merge(nil)
	return view
}

// move takes the channel to another cell, as the money group's leader does. It reports false while the old one keeps it.
func (w *world) move(from, to *cell) (moved bool) {
	epoch, asked := w.channel().Move.Epoch, read(w, &from.roster)
	if asked == nil || !to.isUp() || !asked.MayLeave(channelName, w.money, from) {
		return false
	}
	w.with(func() {
		if from.machine.MayRelease(channelName, epoch) {
			from.apply(&playlistv1.Command{Op: &playlistv1.Command_Release{Release: &playlistv1.Release{Epoch: epoch}}})
		}
		if last, released := from.machine.HasReleased(channelName); released && last == epoch {
			to.apply(&playlistv1.Command{Op: &playlistv1.Command_Adopt{Adopt: &playlistv1.Adopt{Epoch: epoch, Handover: from.machine.Handover(channelName)}}})
			moved = true
		}
	})
	if moved {
		w.commitMove()
	}
	return moved
}

func (w *world) commitMove() {
	for _, confirmed := range []bool{false, true} {
		step := &moneyv1.MoveChannel{Channel: channelName, Epoch: w.channel().Move.Epoch, Confirmed: confirmed}
		w.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_MoveChannel{MoveChannel: step}})
	}
	w.tell("the channel is in cell %d", w.channel().Cell)
}

// empty gives cell 0 the channel of a lost one, with the playlist that its archive had.
func (w *world) empty(lost *cell, handover []byte) {
	heir := w.cells[0]
	w.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_FenceCell{FenceCell: &v1.FenceCellRequest{Cell: lost.number, Heir: &heir.number}}})
	w.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_EmptyCell{EmptyCell: &v1.EmptyCellRequest{Cell: lost.number}}})
	w.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_RestartMoves{RestartMoves: &moneyv1.RestartMoves{Channels: []string{channelName}}}})
	dates, epoch := w.money.Dates(), w.channel().Move.Epoch
	restored := playlist.Restored{Epoch: max(uint64(time.Now().UnixMilli()), dates.Newest+1), Founded: dates.Founded}
	heir.tick()
	w.with(func() {
		heir.apply(&playlistv1.Command{Op: &playlistv1.Command_Adopt{Adopt: &playlistv1.Adopt{Epoch: epoch, Handover: handover, Lost: restored.Proto()}}})
		for _, b := range w.broadcasts {
			if b.state.GetEndReason() == "" {
				b.state = &v1.BroadcastRecord_State{HeardUnixMs: b.state.GetHeardUnixMs(), EndReason: "lost"}
			}
		}
	})
	heir.tick()
	w.commitMove()
}
