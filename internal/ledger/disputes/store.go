// Package disputes keeps disputes on the ledger's nodes, so that one outlasts its gateway and the absence of referees.
//
// A Store is one node's copy, or what a gateway has yet to file. A Tracker is a gateway's or a referee's view of all of them.
package disputes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	keptFor = 24 * time.Hour
	// Past maxDisputes, the least needed make room. Past maxEvidenceBytes, some are kept without their evidence.
	maxDisputes      = 4096
	maxEvidenceBytes = 1 << 30
	sweepEvery       = time.Minute

	// Each dispute has a file of each kind, named for the hash of its receipt. Both are encoded pb.Disputes.
	claimSuffix, evidenceSuffix = ".claim.v1", ".evidence.v1"
)

// The rulings, from the lowest. Doubted and Open await a referee.
const (
	Doubted  = pb.Dispute_RULING_DOUBTED
	Open     = pb.Dispute_RULING_OPEN
	Cleared  = pb.Dispute_RULING_CLEARED
	Rejected = pb.Dispute_RULING_REJECTED
)

// A Store implements the DocketService.
type Store struct {
	dir     string
	network proof.Key
	// fits reports whether the disk can spare that many bytes.
	fits func(bytes uint64) bool
	// evidenceLimit is maxEvidenceBytes, except in tests.
	evidenceLimit uint64
	// retired is set by Run.
	retired func(engine string) bool

	// writing is held for a whole change, and mu only while it is shown, so that no list waits for the disk.
	writing, mu   sync.Mutex
	records       map[proof.Hash]record
	era, serial   uint64
	evidenceBytes uint64
	news          newsLog
	intake        intake
	held          map[string]heldClaims // by gateway
	// peers has those that have been asked. caughtUp stays set.
	peers    map[string]peerState
	caughtUp bool
}

type record struct {
	receipt       []byte
	worker, rival proof.Key
	ruling        pb.Dispute_Ruling
	filedAt       time.Time
	serial        uint64
	evidenceBytes uint64
	// crowdedOut says that there was no room for its evidence, which is then not copied again.
	crowdedOut bool
	// unwritten says that only memory has its claim, since the disk did not take that.
	unwritten bool
	// promised says that it was filed ahead of its evidence.
	promised bool
	// lapsesAt is set on what a Tracker has filed, once the nodes have answered. From then it is open only while one of them has it.
	lapsesAt time.Time
}

func recordOf(d *pb.Dispute, filedAt time.Time) record {
	var receipt proof.Receipt
	_ = canon.Unmarshal(d.Receipt, &receipt) // No node keeps one that is malformed.
	r := record{receipt: d.Receipt, worker: receipt.Worker, ruling: d.Ruling, filedAt: filedAt, promised: d.EvidenceFollows}
	copy(r.rival[:], d.Rival)
	return r
}

// A pair is an accused worker, and the rival whose output differed from its own.
type pair [2]proof.Key

func (r record) pair() pair { return pair{r.worker, r.rival} }

// wantsEvidence reports whether a node would take it.
func (r record) wantsEvidence() bool {
	return r.ruling <= Open && r.evidenceBytes == 0 && !r.crowdedOut
}

func (r record) evidenceFollows() bool { return r.promised && r.wantsEvidence() }

// claim is the dispute without its evidence.
func (r record) claim() *pb.Dispute {
	return &pb.Dispute{Receipt: r.receipt, Ruling: r.ruling, Rival: r.rival[:], EvidenceFollows: r.evidenceFollows()}
}

// listed is the dispute as a list has it.
func (r record) listed() *pb.Dispute {
	d := r.claim()
	d.AgeMs, d.EvidenceBytes = uint64(max(time.Since(r.filedAt).Milliseconds(), 0)), r.evidenceBytes
	return d
}

// OpenStore reads a node's folder, or makes it.
func OpenStore(dir string, network proof.Key, fits func(bytes uint64) bool) (*Store, error) {
	s := &Store{dir: dir, network: network, fits: fits, records: map[proof.Hash]record{}, peers: map[string]peerState{}, era: rand.Uint64() | 1}
	s.evidenceLimit, s.news.run, s.held = maxEvidenceBytes, rand.Uint64()|1, map[string]heldClaims{}
	s.intake.covered, s.intake.postponed = map[pair]int{}, map[proof.Hash]time.Time{}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), claimSuffix) {
			s.load(file)
		}
	}
	for _, file := range files { // A crash can leave a draft, or evidence without its claim.
		name, _, _ := strings.Cut(file.Name(), ".")
		if _, failure := os.Stat(filepath.Join(dir, name+claimSuffix)); errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, file.Name())))
		}
	}
	return s, err
}

func (s *Store) load(file fs.DirEntry) {
	d, err := read(filepath.Join(s.dir, file.Name()))
	info, failure := file.Info()
	if err = errors.Join(err, failure); err != nil {
		slog.Warn("could not read a dispute", "file", file.Name(), "error", err)
		return
	}
	id, r := proof.Sum(d.Receipt), recordOf(d, info.ModTime())
	if info, err := os.Stat(s.path(id, evidenceSuffix)); err == nil {
		r.evidenceBytes = uint64(info.Size())
	}
	s.show(id, r)
}

func read(path string) (*pb.Dispute, error) {
	data, err := os.ReadFile(path)
	d := new(pb.Dispute)
	return d, errors.Join(err, proto.Unmarshal(data, d))
}

func write(path string, d *pb.Dispute) error {
	data, _ := proto.Marshal(d) // Bytes always encode.
	return durable.WriteFile(path, data, 0o600)
}

func (s *Store) path(id proof.Hash, suffix string) string {
	return filepath.Join(s.dir, fmt.Sprintf("%x%s", id[:], suffix))
}

func (s *Store) show(id proof.Hash, r record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial++
	s.evidenceBytes += r.evidenceBytes - s.records[id].evidenceBytes
	s.intake.cover(s.records[id], -1)
	s.intake.cover(r, 1)
	r.serial = s.serial
	s.records[id] = r
	s.noteNews(id, r)
}

// check refuses a dispute whose parts are not the ones that its worker signed for.
func check(network proof.Key, d *pb.Dispute) error {
	var receipt proof.Receipt
	switch {
	case canon.Unmarshal(d.Receipt, &receipt) != nil || !receipt.Worker.Signs(network, &receipt):
		return errors.New("the receipt is not signed by the worker that it names")
	case d.Ruling < Doubted || d.Ruling > Rejected || len(d.Beside) > proof.MaxRenditions:
		return errors.New("the dispute is malformed")
	case d.Evidence == nil:
		return nil
	}
	return client.CheckEvidence(network, &pb.Conviction{Receipt: d.Receipt, Verdict: d.Receipt}, d.Evidence)
}

// FileDispute implements the DocketService.
func (s *Store) FileDispute(_ context.Context, d *pb.Dispute) (*pb.FileDisputeResponse, error) {
	err := s.file(d, filedAt(d)) // Only one from another cell has an age.
	if d.Ruling == Open && d.Evidence == nil && !d.EvidenceFollows {
		// Its gateway has lost the evidence that it may have promised.
		s.amend(proof.Sum(d.Receipt), func(r *record) { r.promised = false })
	}
	return &pb.FileDisputeResponse{}, err
}

// amend changes a dispute that awaits its evidence, in memory only.
func (s *Store) amend(id proof.Hash, change func(*record)) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if r := s.records[id]; r.evidenceFollows() {
		change(&r)
		s.show(id, r)
	}
}

// file keeps a dispute that was first filed at that time, here or elsewhere.
func (s *Store) file(d *pb.Dispute, at time.Time) error {
	if err := check(s.network, d); err != nil {
		return money.Refuse(money.Invalid, "%v", err)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	id := proof.Sum(d.Receipt)
	r, known := s.records[id]
	if !known {
		r = recordOf(d, at)
	}
	if !known && len(s.records) >= maxDisputes {
		least := leastNeeded(s.records, id, r)
		if least == id {
			return money.Refuse(money.Full, "this node has its limit of %d disputes, and this worker has its share of them", maxDisputes)
		}
		s.remove(least)
	}
	if !known || d.Ruling > r.ruling {
		r.ruling, r.filedAt, r.promised = d.Ruling, at, d.EvidenceFollows
		copy(r.rival[:], d.Rival)
		r.unwritten = true
		s.show(id, r) // Gateways and unlocks go by the leader's store, whatever its disk does.
	}
	err := s.writeClaim(id)
	switch r = s.records[id]; {
	case r.ruling > Open && r.evidenceBytes > 0:
		err, r.evidenceBytes = errors.Join(err, os.RemoveAll(s.path(id, evidenceSuffix))), 0
		s.show(id, r)
	case r.ruling > Open || r.evidenceBytes > 0 || len(d.Evidence.GetSource()) == 0:
	case err != nil:
		s.postpone(id)
	default:
		err = s.writeEvidence(id, d)
	}
	return err
}

// writeClaim gives the disk a claim that it lacks. It needs Store.writing.
func (s *Store) writeClaim(id proof.Hash) error {
	r := s.records[id]
	if !r.unwritten {
		return nil
	}
	if err := write(s.path(id, claimSuffix), r.claim()); err != nil {
		return err
	}
	_ = os.Chtimes(s.path(id, claimSuffix), r.filedAt, r.filedAt) // Without that, a restart only makes it younger.
	s.mu.Lock()
	defer s.mu.Unlock()
	r.unwritten = false
	s.records[id] = r
	return nil
}

// writeEvidence refuses for good only what is beyond its share. A disk that is low or fails may take it later. It needs Store.writing.
func (s *Store) writeEvidence(id proof.Hash, d *pb.Dispute) error {
	r, size := s.records[id], uint64(proto.Size(d))
	if !s.fits(size) {
		s.postpone(id)
		return errors.New("this node keeps the dispute, but its disk is too low for the evidence; send that again later")
	}
	if !s.makeRoomForEvidence(id, r, size) {
		r.crowdedOut = true
		s.show(id, r)
		return money.Refuse(money.Full, "this node keeps the dispute, but has no room for its evidence")
	}
	began := time.Now()
	err := write(s.path(id, evidenceSuffix), d)
	if s.wrote(size, time.Since(began)); err != nil {
		s.postpone(id)
		return err
	}
	r.evidenceBytes = size
	s.show(id, r)
	return nil
}

// postpone notes that somebody has a dispute's evidence, which this node's disk cannot take now.
// That evidence is not late, so the worker stays accused, and it is not lost, so no referee closes the dispute. It needs Store.writing.
func (s *Store) postpone(id proof.Hash) {
	if r := s.records[id]; r.evidenceFollows() {
		r.promised = false
		s.show(id, r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.intake.postponed[id] = time.Now()
}

// makeRoomForEvidence drops the evidence of those that have more than their share.
func (s *Store) makeRoomForEvidence(id proof.Hash, newcomer record, size uint64) bool {
	for !s.hasRoom(size) {
		least := s.givesRoomTo(id, newcomer, size)
		if least == id || os.RemoveAll(s.path(least, evidenceSuffix)) != nil {
			return false
		}
		r := s.records[least]
		r.evidenceBytes, r.crowdedOut = 0, true
		s.show(least, r)
	}
	return true
}

func (s *Store) hasRoom(size uint64) bool { return s.evidenceBytes+size <= s.evidenceLimit }

// givesRoomTo returns the dispute whose evidence goes first when there is no room for a newcomer's, which may be the newcomer.
func (s *Store) givesRoomTo(id proof.Hash, newcomer record, size uint64) proof.Hash {
	newcomer.evidenceBytes = size
	return overShare(s.records, id, newcomer, func(r record) uint64 { return r.evidenceBytes })
}

func (s *Store) remove(id proof.Hash) {
	if err := errors.Join(os.RemoveAll(s.path(id, evidenceSuffix)), os.RemoveAll(s.path(id, claimSuffix))); err != nil {
		slog.Warn("could not remove an old dispute", "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial++
	s.noteNews(id, s.records[id])
	s.intake.cover(s.records[id], -1)
	s.evidenceBytes -= s.records[id].evidenceBytes
	delete(s.records, id)
}

// others returns the disputes that are none of these.
func (s *Store) others(filings []*filing) []proof.Hash {
	s.mu.Lock()
	rest := maps.Clone(s.records)
	s.mu.Unlock()
	for _, f := range filings {
		delete(rest, f.id)
	}
	return slices.Collect(maps.Keys(rest))
}

func (s *Store) forget(ids []proof.Hash) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, id := range ids {
		s.remove(id)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compactNews()
}

// Accused returns the workers against whom this node has an open dispute, or a doubt that can be heard.
func (s *Store) Accused() map[proof.Key]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	accused := map[proof.Key]bool{}
	for _, r := range s.records {
		if r.ruling == Open || r.ruling == Doubted && r.evidenceBytes > 0 {
			accused[r.worker] = true
		}
	}
	return accused
}

// ListDisputes implements the DocketService.
func (s *Store) ListDisputes(_ context.Context, request *pb.ListDisputesRequest) (*pb.ListDisputesResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := &pb.ListDisputesResponse{Era: s.era, Serial: s.serial}
	if request.Era == s.era && request.Serial == s.serial {
		return list, nil
	}
	var since uint64
	if request.Era == s.era {
		since = request.Serial
	}
	for _, r := range s.records {
		if r.serial > since {
			list.Disputes = append(list.Disputes, r.listed())
		}
	}
	list.Held = s.heldSince(since)
	return list, nil
}

// GetDispute implements the DocketService.
func (s *Store) GetDispute(_ context.Context, request *pb.GetDisputeRequest) (*pb.Dispute, error) {
	id := proof.Sum(request.Receipt)
	d, err := read(s.path(id, evidenceSuffix))
	s.mu.Lock()
	r, postponed := s.records[id], time.Since(s.intake.postponed[id]) < promisedFor
	s.mu.Unlock()
	switch {
	case r.ruling > Open:
		return r.claim(), nil // Its evidence was not lost.
	case r.evidenceFollows(), postponed && r.wantsEvidence():
		return nil, errors.New("the evidence for that receipt is still at its gateway")
	case r.receipt == nil || errors.Is(err, fs.ErrNotExist):
		return nil, money.Refuse(money.Unknown, "this node has no evidence for that receipt")
	}
	d.Ruling, d.Rival = r.ruling, r.rival[:] // A doubt may have become an accusation since.
	return d, err
}
