package money

import (
	"math"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

const maxIngests = 10_000

// listIngest adds or replaces an ingest process's record.
func (s *membership) listIngest(record *pb.Ingest) error {
	switch {
	case record.Host == "" || len(record.Host) > maxAddress:
		return Refuse(Invalid, "an ingest process's host must have from 1 to %d bytes", maxAddress)
	case len(record.WhipUrl) > maxAddress:
		return Refuse(Invalid, "an ingest process's URL for WHIP must have at most %d bytes", maxAddress)
	case max(record.RtmpPort, record.RtmpsPort, record.SrtPort) > math.MaxUint16:
		return Refuse(Invalid, "an ingest process's ports must be at most %d", math.MaxUint16)
	case s.ingests[record.Name] == nil && record.Draining: // The process has left since it asked.
		return nil
	case s.ingests[record.Name] == nil && len(s.ingests) >= maxIngests:
		return Refuse(Full, "the ledger has its limit of %d names of ingest processes; reuse one", maxIngests)
	}
	s.ingests[record.Name] = record
	return nil
}

// allIngests returns the records in order of name.
func (s *membership) allIngests() (all []*pb.Ingest) {
	for _, name := range keys(s.ingests) {
		all = append(all, s.ingests[name])
	}
	return all
}

// listedIngests leaves out those that are revoked.
func (s *membership) listedIngests() []*pb.Ingest {
	return slices.DeleteFunc(s.allIngests(), func(i *pb.Ingest) bool { return s.revoked[holder{proof.RoleIngest.String(), i.Name}] != nil })
}

// Ingest returns an ingest process's record, or nil. It must not be changed.
func (m *Machine) Ingest(name string) *pb.Ingest {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.ingests[name]
}

// GatewaysForIngest answers an ingest process.
func (m *Machine) GatewaysForIngest() (*pb.JoinIngestResponse, error) {
	return read(m, func() (*pb.JoinIngestResponse, error) {
		return &pb.JoinIngestResponse{Gateways: m.membership.gatewaysNamed(slices.DeleteFunc(keys(m.membership.gateways), m.membership.removed))}, nil
	})
}
