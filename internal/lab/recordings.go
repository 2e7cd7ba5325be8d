package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// storingTimeout is how long recorders have, after the load, to store what they hold.
const storingTimeout = 2 * time.Minute

// readRecordings records every entry that the store has, with the hashes of its bytes. It asks no recorder for any.
func (h *Host) readRecordings(ctx context.Context) error {
	if h.store == nil {
		return nil
	}
	h.awaitRecorders(ctx)
	store, err := recording.Open(h.store.location, h.store.key)
	if err == nil {
		_, err = store.Claim(ctx, h.Cluster.Network.Key)
	}
	if err != nil {
		return err
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(8)
	channels, err := h.Cluster.Admin.ListChannels(ctx, &tombolav1.ListChannelsRequest{})
	for _, c := range channels.GetChannels() {
		index := slices.IndexFunc(h.run.Channels, func(planned record.Channel) bool { return planned.Name == c.Name })
		reading.Go(func() error {
			channel := recording.Channel{Account: c.Account, Name: c.Name, CreationID: c.CreationId}
			if err := h.readChannel(ctx, store, channel, uint32(index)); err != nil || !h.keepsSources() {
				return err
			}
			return h.readKeptSources(ctx, store, channel, uint32(index))
		})
	}
	return errors.Join(err, reading.Wait())
}

// awaitRecorders returns once all have said for two seconds that nothing is left to store, or else leaves that to the audit.
func (h *Host) awaitRecorders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, storingTimeout)
	defer cancel()
	var cells []tombolav1connect.RecorderServiceClient
	for _, cell := range append(h.Cluster.CellNumbers(), 0) {
		loses := func(f scenario.Fault) bool { return f.Do == scenario.LoseCell && h.Plan.CellOf(f.Nodes[0]) == cell }
		if !slices.ContainsFunc(h.Plan.Faults, loses) {
			cells = append(cells, h.Cluster.Admin.InCell(cell).Recorders())
		}
	}
	busy := func(r *tombolav1.Recorder) bool {
		return r.Absent || r.BehindMs > 0 || h.keepsSources() && r.KeptSourceBytes > 0
	}
	for idle := 0; idle < 8 && pace.Sleep(ctx, 250*time.Millisecond); idle++ {
		var recorders []*tombolav1.Recorder
		for _, cell := range cells {
			list, _ := cell.ListRecorders(ctx, &tombolav1.ListRecordersRequest{})
			recorders = append(recorders, list.GetRecorders()...)
		}
		if len(recorders) < len(h.Cluster.Recorders) || slices.ContainsFunc(recorders, busy) {
			idle = 0
		}
	}
}

func (h *Host) readChannel(ctx context.Context, store *recording.Store, channel recording.Channel, index uint32) error {
	var refs []recording.Ref
	for ref, err := range store.Recordings(ctx, channel) {
		if refs = append(refs, ref); err != nil {
			return err
		}
	}
	for _, ref := range slices.Backward(refs) {
		if err := h.readRecording(ctx, store, ref, index); err != nil {
			return fmt.Errorf("recording %d of %s: %w", ref.Number, channel.Name, err)
		}
	}
	return nil
}

func (h *Host) readRecording(ctx context.Context, store *recording.Store, ref recording.Ref, channel uint32) error {
	head, err := store.Head(ctx, ref)
	if err != nil {
		return err
	}
	unsigned, number := head.Manifest.Verify(h.run.Network), 0
	for page := range head.Pages {
		entries, err := store.Page(ctx, head, page)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			e := &record.Recorded{
				Channel: channel, Recording: ref.Number, Position: entry.Position, DurationMs: entry.DurationMs, Date: int64(entry.Listing.Time),
				Discontinuity: entry.Discontinuity, Lost: entry.Gap == proof.GapLost, Hashes: make([]proof.Hash, len(h.run.Ladder)),
			}
			if flaw := errors.Join(unsigned, h.hashEntry(ctx, store, ref, &entry, e.Hashes)); flaw != nil {
				e.Flaw = flaw.Error()
			}
			for i, rung := range h.run.Ladder {
				if head.Manifest.IsWithdrawn(number, proof.RenditionName(rung.Name)) {
					e.Withdrawn |= 1 << i
				}
			}
			h.record.Write(e)
			number++
		}
	}
	return nil
}

// hashEntry hashes the stored bytes of each rendition, and checks them against the stored proof.
func (h *Host) hashEntry(ctx context.Context, store *recording.Store, ref recording.Ref, entry *recording.Entry, hashes []proof.Hash) error {
	read := func(blob recording.Blob) ([]byte, error) {
		body, err := store.Open(ctx, ref, blob)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(body)
	}
	blob, playable := entry.Proof()
	if !playable {
		return nil
	}
	data, err := read(blob)
	if err != nil {
		return err
	}
	chain, err := proof.Parse(data)
	for i, rung := range h.run.Ladder {
		if blob, recorded := entry.Rendition(rung.Name); recorded && err == nil {
			data, err = read(blob)
			hashes[i] = proof.Sum(data)
			err = errors.Join(err, chain.Verify(h.run.Network, proof.Segment{Channel: ref.Channel.Name, Position: entry.Position, Rendition: rung.Name, Hash: hashes[i]}))
		}
	}
	return err
}
