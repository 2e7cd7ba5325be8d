package raft

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof/canon"
)

// A snapshot crosses in parts, so that neither its size nor the time that it takes has a limit.
const (
	partBytes   = 256 << 10
	partTimeout = 2 * time.Minute
)

// A snapshotHead is a packet whose snapshot lacks its data.
type snapshotHead struct {
	packet *core.Packet
	bytes  uint64
}

func (h *snapshotHead) Fields(c *canon.Codec) {
	h.packet.Fields(c)
	canon.U64(c, &h.bytes)
	c.Require(h.packet.HasSnapshot())
}

func (l *links) sendSnapshot(ctx context.Context, address string, p *core.Packet) {
	defer l.node.event(func(c *core.Core) { c.SnapshotSent(p) })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The receiver would discard it, and meanwhile it takes the link from the next leader's.
	l.running.Go(func() {
		pace.Repeat(ctx, pingInterval, func() {
			l.node.event(func(c *core.Core) {
				if c.Stale(p) {
					cancel()
				}
			})
		})
	})
	conn, err := l.dial(ctx, address)
	if err != nil {
		return // redial has said why.
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	_ = conn.DropUnacknowledged(partTimeout) // Or the kernel would send on after a Close, which is only waste.
	group, snapshot := p.Snapshot()
	if err := l.node.disk.Fill(group, snapshot); errors.Is(err, os.ErrNotExist) {
		return // Raft will send its successor.
	} else if err != nil {
		l.node.fail(err)
		return
	}
	if conn.Peer().Name != p.To {
		return
	}
	data, stuck := snapshot.Data, time.AfterFunc(partTimeout, conn.Close)
	defer stuck.Stop()
	snapshot.Data = nil
	conn.Hold(kindSnapshot, &snapshotHead{p, uint64(len(data))})
	conn.Drain()
	for part := range slices.Chunk(data, partBytes) {
		conn.Hold(kindPart, nil, part)
		conn.Drain()
		stuck.Reset(partTimeout)
	}
	_, _ = conn.Next() // The receiver closes the link when it has the snapshot.
}

func (l *links) receiveSnapshot(conn *transport.Conn, first transport.Frame) error {
	from, head := conn.Peer().Name, &snapshotHead{packet: new(core.Packet)}
	if err := first.Decode(head); err != nil {
		return fmt.Errorf("from %s: %w", from, err)
	}
	_, snapshot := head.packet.Snapshot()
	snapshot.Data = make([]byte, head.bytes)
	for part := range slices.Chunk(snapshot.Data, partBytes) {
		_, err := conn.Next()
		if err == nil {
			err = conn.ReadPayload(part)
		}
		if err != nil {
			return fmt.Errorf("a snapshot from %s: %w", from, err)
		}
	}
	return l.deliver(from, head.packet)
}
