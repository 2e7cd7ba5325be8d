// Package lostcell empties a cell that has lost its quorum for good. See journal/decisions/ledger/lost-cells.md.
//
// Each step is safe to repeat, so a call that is cut short is simply made again.
package lostcell

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// SilenceLimit is how long after the fence a gateway that has not heard of it may go on, with room for its clock's drift.
	SilenceLimit = deadlines.MoneyOutage + 10*time.Second
	// A gateway that answers starts in the heir well within announceAfter.
	announceAfter, fencePoll = 5 * time.Second, 100 * time.Millisecond
	// callTimeout is for one call, however many a cell needs.
	callTimeout = 15 * time.Second
	// One call rescues at most so many channels, or about so many bytes of their handovers.
	batchChannels, batchBytes = 500, 512 << 10
)

// A Request says which cell to empty, and from what.
type Request struct {
	Cell uint32
	// Heir is the ledger's choice unless set.
	Heir *uint32
	// Archives are folders. With none, all that only the cell had is lost. Network is the secret key that opens them.
	Archives []string
	Network  *proof.Signer
	// Dead names the cell's gateways that staff know to have stopped.
	Dead []string
	// Waiting, if set, is told once of the gateways that are silent, and of how long they are waited for.
	Waiting func(gateways []string, left time.Duration)
}

// An Outcome says what one call did.
type Outcome struct {
	Cell uint32 `json:"cell"`
	Heir uint32 `json:"heir"`
	// ArchiveTime is that of the archives' last entry. It is absent without archives.
	ArchiveTime time.Time `json:"archive_time,omitzero"`
	Channels    int       `json:"channels_moved"`
	Disputes    int       `json:"disputes"`
	Imported
	Warnings []string `json:"warnings"`
}

// Remains are what is left of a cell.
type Remains struct {
	Machine  *cell.Machine
	Handover func(channel string) []byte
	// WasLive may be nil.
	WasLive func(channel string) bool
	// FileDisputes gives them to another cell.
	FileDisputes func(ctx context.Context, cell uint32) error
}

// Empty fences a cell, imports its archives, and moves its workers and channels to its heir. The ledger must be called as an admin.
func Empty(ctx context.Context, ledger *client.Client, r Request) (*Outcome, error) {
	out := &Outcome{Cell: r.Cell, Warnings: []string{}}
	return out, out.Empty(ctx, ledger.LostCells, r, func() (Remains, error) {
		if len(r.Archives) == 0 {
			return Remains{cell.New(), func(string) []byte { return nil }, nil, func(context.Context, uint32) error { return nil }}, nil
		}
		lost, err := restore.ReadLostCell(vfs.Default, r.Network, r.Cell, r.Archives)
		if err != nil {
			return Remains{}, err
		}
		unheard := slices.DeleteFunc(slices.Clone(lost.Disputes), func(d *pb.Dispute) bool { return d.Ruling > disputes.Open })
		out.ArchiveTime, out.Disputes, out.Warnings = lost.Time, len(unheard), append([]string{}, lost.Warnings...)
		return Remains{lost.Machine, lost.Handover, lost.WasLive, func(ctx context.Context, cell uint32) error {
			return fileDisputes(ctx, ledger.InCell(cell), lost.Disputes)
		}}, nil
	})
}

// A Ledger is the money group.
type Ledger interface {
	FenceCell(context.Context, *pb.FenceCellRequest) (*pb.FenceCellResponse, error)
	ImportCell(context.Context, *pb.ImportCellRequest) (*pb.ImportCellResponse, error)
	EmptyCell(context.Context, *pb.EmptyCellRequest) (*pb.EmptyCellResponse, error)
	RescueChannels(context.Context, *pb.RescueChannelsRequest) (*pb.RescueChannelsResponse, error)
}

// Empty makes the calls. It reads the remains twice, since nodes that still live may add to them until no gateway serves the cell.
func (out *Outcome) Empty(ctx context.Context, ledger Ledger, r Request, read func() (Remains, error)) error {
	remains, err := read() // The fence cannot be undone, so a mistake in the folders must show first.
	if err != nil {
		return err
	}
	if _, err := call(ctx, ledger.FenceCell, &pb.FenceCellRequest{Cell: r.Cell, Heir: r.Heir}); err != nil {
		return err
	}
	// Its gateways can close their books once the money group knows those.
	if _, err := importCell(ctx, ledger, r.Cell, remains.Machine); err != nil {
		return err
	}
	fenced, err := awaitGateways(ctx, ledger, r)
	if err != nil {
		return err
	}
	out.Heir = fenced.Cell.Heir
	if remains, err = read(); err != nil {
		return err
	}
	// Its workers move only once its bans and disputes are in.
	if out.Imported, err = importCell(ctx, ledger, r.Cell, remains.Machine); err != nil {
		return err
	}
	if err := remains.FileDisputes(ctx, out.Heir); err != nil {
		return err
	}
	left, err := call(ctx, ledger.EmptyCell, &pb.EmptyCellRequest{Cell: r.Cell, DeadGateways: fenced.Gateways, SilentGateways: r.silentOf(fenced)})
	if err != nil {
		return err
	}
	for names := inOrderOfNeed(left.Channels, remains); len(names) > 0; {
		batch := &pb.RescueChannelsRequest{Cell: r.Cell}
		for size := 0; len(names) > 0 && len(batch.Channels) < batchChannels && size < batchBytes; names = names[1:] {
			channel := &pb.RescueChannelsRequest_Channel{Name: names[0], Handover: remains.Handover(names[0])}
			batch.Channels, size = append(batch.Channels, channel), size+proto.Size(channel)
		}
		if _, err := call(ctx, ledger.RescueChannels, batch); err != nil {
			return err
		}
		out.Channels += len(batch.Channels)
	}
	return nil
}

func call[Request, Reply any](ctx context.Context, method func(context.Context, Request) (Reply, error), r Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method(ctx, r)
}

// silentOf returns the gateways that have neither left the cell, nor been declared dead.
func (r Request) silentOf(fenced *pb.FenceCellResponse) []string {
	return slices.DeleteFunc(slices.Clone(fenced.Gateways), func(name string) bool { return slices.Contains(r.Dead, name) })
}

// awaitGateways returns once each of the cell's gateways has left it, is declared dead, or can hold no lease any more.
func awaitGateways(ctx context.Context, ledger Ledger, r Request) (*pb.FenceCellResponse, error) {
	var since time.Time
	for announced := r.Waiting == nil; ; {
		fenced, err := call(ctx, ledger.FenceCell, &pb.FenceCellRequest{Cell: r.Cell, Heir: r.Heir})
		if err != nil {
			return nil, err
		}
		since = cmp.Or(since, time.Now())
		silent := r.silentOf(fenced)
		if len(silent) == 0 || time.Since(since) > SilenceLimit {
			return fenced, nil
		}
		if !announced && time.Since(since) > announceAfter {
			announced = true
			r.Waiting(silent, SilenceLimit-time.Since(since))
		}
		if !pace.Sleep(ctx, fencePoll) {
			return nil, fmt.Errorf("cell %d is fenced, but %s may still serve it; run this again to finish", r.Cell, strings.Join(silent, ", "))
		}
	}
}

// fileDisputes gives them to the heir, which passes each bar on to its channel's cell.
func fileDisputes(ctx context.Context, heir *client.Client, all []*pb.Dispute) error {
	if err := disputes.NewCell(disputes.Nodes{Addresses: heir.Nodes, Client: heir.DisputeStores()}).File(ctx, all); err != nil {
		return fmt.Errorf("the heir has not taken the lost cell's disputes; check that the network file lists its nodes, and run this again: %w", err)
	}
	return nil
}

// inOrderOfNeed puts first the channels whose senders are waiting.
func inOrderOfNeed(names []string, remains Remains) []string {
	var live, idle []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		if remains.WasLive != nil && remains.WasLive(name) {
			live = append(live, name)
		} else {
			idle = append(idle, name)
		}
	}
	return append(live, idle...)
}
