package ledger

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxEvidenceBytes holds some 300 convictions at ordinary bitrates. A node also leaves its log this much free.
	maxEvidenceBytes = 1 << 30
	// maxEvidenceRequestBytes is for a source and two outputs.
	maxEvidenceRequestBytes = proof.MaxSourceBytes + 2*proof.MaxOutputBytes + 4<<10
	sweepInterval           = time.Minute
	// A node looks this often for evidence that it lacks. It asks its peers again after twice as long each time, up to longestCopyPause.
	copyEvery, longestCopyPause = 250 * time.Millisecond, time.Hour
	// A peer has probeTimeout to answer at all, and readTimeout to read evidence from its disk.
	probeTimeout, readTimeout = 3 * time.Second, 10 * time.Second
	applyTimeout              = 500 * time.Millisecond
	// depositTime is left to the referee and the gateway to bring a conviction's evidence, before a node asks its peers.
	depositTime = 2 * time.Second
)

var errSilent = errors.New("the peer does not answer")

// An evidenceFolder has a file for each part of a conviction's evidence, named ID.PART.v1, which is an encoded pb.Evidence.
type evidenceFolder struct {
	dir string
	mu  sync.Mutex
	// copied is set once every peer that answers has been asked for all that the node lacked at its start.
	copied atomic.Bool
}

func parts(e *pb.Evidence) map[string]*pb.Evidence {
	return map[string]*pb.Evidence{
		"source":  {SourceStatement: e.SourceStatement, Source: e.Source},
		"worker":  {WorkerOutput: e.WorkerOutput},
		"referee": {RefereeOutput: e.RefereeOutput},
	}
}

func (f *evidenceFolder) path(id []byte, part string) string {
	return filepath.Join(f.dir, hex.EncodeToString(id)+"."+part+".v1")
}

// awaitConviction gives a follower a moment to apply one, which costs less than having its evidence sent again.
func (s *service) awaitConviction(ctx context.Context, id []byte) *pb.Conviction {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	for {
		if c := s.machine.Conviction(id); c != nil || !pace.Sleep(ctx, pace.Beat) {
			return c
		}
	}
}

func (s *service) KeepEvidence(ctx context.Context, e *pb.Evidence) (*pb.KeepEvidenceResponse, error) {
	c := s.awaitConviction(ctx, e.Conviction)
	switch {
	case len(e.Conviction) != money.ConvictionIDBytes:
		return nil, money.Refuse(money.Invalid, "a conviction's id has %d bytes, not %d", money.ConvictionIDBytes, len(e.Conviction))
	case c == nil:
		return nil, errors.New("this node has not heard of the conviction")
	case c.HeldUntil == 0:
		return nil, money.Refuse(money.Unmet, "the bond of conviction %x is no longer held", c.Id)
	}
	if err := client.CheckEvidence(s.network.Key, c, e); err != nil {
		return nil, money.Refuse(money.Invalid, "%v", err)
	}
	if peerOf(ctx).Role == proof.RoleReferee { // It is about to delete its own copy.
		defer s.awaitEvidenceRecords(ctx)
	}
	f := &s.evidence
	f.mu.Lock()
	defer f.mu.Unlock()
	used, err := s.sweepEvidence()
	if err != nil {
		return nil, err
	}
	size := uint64(proto.Size(e))
	if used+size > maxEvidenceBytes || !s.spares(size) {
		return nil, money.Refuse(money.Full, "this node keeps at most %d MiB of evidence, and only while as much of its disk is free", maxEvidenceBytes>>20)
	}
	return &pb.KeepEvidenceResponse{}, f.write(e)
}

func (f *evidenceFolder) write(e *pb.Evidence) (err error) {
	for name, part := range parts(e) {
		if data, _ := proto.Marshal(part); len(data) > 0 { // Bytes always encode.
			err = errors.Join(err, durable.WriteFile(f.path(e.Conviction, name), data, 0o600))
		}
	}
	return err
}

// spares reports whether the disk has room for that much evidence.
func (s *service) spares(bytes uint64) bool {
	disk := s.disk.Load()
	return disk == nil || disk.AvailBytes >= bytes+maxEvidenceBytes
}

func (s *service) GetEvidence(ctx context.Context, r *pb.GetEvidenceRequest) (*pb.Evidence, error) {
	c := s.machine.Conviction(r.Conviction)
	if c == nil {
		return nil, money.Refuse(money.Unknown, "there is no conviction %.16x", r.Conviction)
	}
	if _, err := s.machine.Operator(callerOf(ctx), c.Operator); err != nil && peerOf(ctx).Role != proof.RoleLedger {
		return nil, err
	}
	f, all := &s.evidence, &pb.Evidence{Conviction: c.Id}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name := range parts(all) {
		if slices.Contains(r.Except, name) {
			continue
		}
		var part pb.Evidence
		data, err := os.ReadFile(f.path(c.Id, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			// To fail would keep a peer that copies from ever serving.
			slog.Warn("could not read a conviction's evidence", "error", err)
		}
		if proto.Unmarshal(data, &part) == nil && client.CheckEvidence(s.network.Key, c, &part) == nil {
			proto.Merge(all, &part)
		}
	}
	return all, nil
}

// sweepEvidence removes that of bonds which are no longer held, and returns the size of the rest. It needs the folder's lock.
// A conviction that the node does not know may be in the part of its log that it has yet to apply.
func (s *service) sweepEvidence() (used uint64, _ error) {
	files, err := os.ReadDir(s.evidence.dir)
	for _, file := range files {
		name, _, _ := strings.Cut(file.Name(), ".")
		id, _ := hex.DecodeString(name)
		if c := s.machine.Conviction(id); c != nil && c.HeldUntil == 0 {
			err = errors.Join(err, os.Remove(filepath.Join(s.evidence.dir, file.Name())))
		} else if info, failure := file.Info(); failure == nil {
			used += uint64(info.Size())
		}
	}
	return used, err
}

// copyEvidence fetches from the other nodes the evidence that this one missed, or lost with its disk.
func (s *service) copyEvidence(ctx context.Context, peers *client.Client) {
	defer peers.Close()
	for !s.node.Status(moneyGroup).Serving || !s.hasDisputes() {
		if !pace.Sleep(ctx, startupPoll) {
			return
		}
	}
	longest := client.EvidenceTimeout(maxEvidenceRequestBytes)
	for !s.copyAll(ctx, peers, longest) {
		if !pace.Sleep(ctx, copyEvery) {
			return
		}
	}
	s.evidence.copied.Store(true)

	type retry struct {
		at    time.Time
		pause time.Duration
	}
	retries := map[string]retry{}
	pace.Repeat(ctx, copyEvery, func() {
		next := map[string]retry{}
		for _, c := range s.machine.Held() {
			r, known := retries[string(c.Id)]
			if !known {
				r.at = time.Now().Add(depositTime)
			} else if time.Now().After(r.at) {
				s.disputes.TakeIn(func() (bytes int64) {
					r.pause = min(max(2*r.pause, copyEvery), longestCopyPause)
					r.at = time.Now().Add(r.pause)
					before := s.evidence.size(c.Id)
					s.copyOne(ctx, peers, s.peers(), c, max(requestTimeout, min(r.pause, longest)))
					return s.evidence.size(c.Id) - before
				})
			}
			next[string(c.Id)] = r
		}
		retries = next
	})
}

// copyAll reports whether no transfer broke off, and the peers that answered throughout make a majority with this node.
func (s *service) copyAll(ctx context.Context, peers *client.Client, timeout time.Duration) bool {
	sources := s.peers()
	members := 1 + len(sources)
	for _, c := range s.machine.Held() {
		var broke bool
		if sources, broke = s.copyOne(ctx, peers, sources, c, timeout); broke {
			return false
		}
	}
	return 2*(1+len(sources)) > members
}

// copyOne asks one peer after another for the parts that are still missing. It returns those that answer, and whether a transfer broke off and left some missing.
func (s *service) copyOne(ctx context.Context, peers *client.Client, addresses []string, c *pb.Conviction, timeout time.Duration) (answering []string, broke bool) {
	answering = slices.DeleteFunc(addresses, func(address string) (silent bool) {
		kept, whole := s.evidence.kept(c.Id)
		if whole {
			return false
		}
		evidence, err := fetchEvidence(ctx, peers.Node(address), &pb.GetEvidenceRequest{Conviction: c.Id, Except: kept}, timeout)
		switch {
		case err == nil:
			_, err = s.KeepEvidence(ctx, evidence)
		case errors.Is(err, errSilent):
			return true
		case connect.CodeOf(err) != connect.CodeNotFound:
			broke = true
		}
		if err != nil {
			slog.Debug("could not copy a conviction's evidence", "conviction", hex.EncodeToString(c.Id), "node", address, "error", err)
		}
		return false
	})
	_, whole := s.evidence.kept(c.Id)
	return answering, broke && !whole
}

// fetchEvidence gives the time that a slow link needs only to an answer that has begun, which it does once the peer has read all of it.
// So a peer that is cut off, or whose disk hangs, soon fails with errSilent.
func fetchEvidence(ctx context.Context, peer api.LedgerServiceClient, r *pb.GetEvidenceRequest, timeout time.Duration) (*pb.Evidence, error) {
	probe, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := peer.GetEvidence(probe, &pb.GetEvidenceRequest{}); connect.CodeOf(err) != connect.CodeNotFound {
		return nil, errSilent
	}
	ctx, cancel = context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	reading := time.AfterFunc(readTimeout, func() { giveUp(errSilent) })
	defer reading.Stop()
	evidence, err := peer.GetEvidence(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { reading.Stop() }}), r)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return evidence, nil
}

// kept names the parts that have a file.
func (f *evidenceFolder) kept(id []byte) (names []string, whole bool) {
	all := parts(&pb.Evidence{})
	for name := range all {
		if _, err := os.Stat(f.path(id, name)); err == nil {
			names = append(names, name)
		}
	}
	return names, len(names) == len(all)
}

// size is that of a conviction's files.
func (f *evidenceFolder) size(id []byte) (bytes int64) {
	for name := range parts(&pb.Evidence{}) {
		if info, err := os.Stat(f.path(id, name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (s *service) watchEvidence(ctx context.Context) {
	for pace.Sleep(ctx, sweepInterval) {
		s.evidence.mu.Lock()
		if _, err := s.sweepEvidence(); err != nil {
			slog.Warn("could not remove old evidence", "error", err)
		}
		s.evidence.mu.Unlock()
	}
}
