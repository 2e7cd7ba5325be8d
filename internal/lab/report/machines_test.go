package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

func TestMachinesAreSpreadByWhatTheyDidDuringTheLoad(t *testing.T) {
	s := newScript(t, 0)
	for host := range uint16(10) {
		stolen := time.Duration(host) * time.Second
		s.Write(&record.Machine{Host: host, User: time.Hour, Stolen: time.Hour, SentBytes: 1e9})
		s.Write(&record.Machine{
			Host: host, At: 10 * time.Second, User: time.Hour + 10*time.Second, Stolen: time.Hour + stolen, Idle: 10*time.Second - stolen,
			CoreWait: time.Second, SentBytes: 2e9,
		})
	}
	s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{}})
	m := s.report(t).Machines
	require.Equal(t, 10, m.Count)
	require.Equal(t, "20/40/45", m.Stolen.String())
	require.Equal(t, "50/50/50 10/10/10 800/800/800", m.User.String()+" "+m.CoreWait.String()+" "+m.Sent.String())
}

func TestOneSlowGatewayIsTheWorstAndNotTheMedian(t *testing.T) {
	s := newScript(t, 0, "network.gateways=10")
	for channel := range uint32(100) {
		wait := 39 * milli
		if channel%10 == 3 { // Channels are dealt out in turn.
			wait = 499 * milli
		}
		s.segment(channel, record.Listed, wait, wait, wait, wait)
	}
	s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{}})
	g := s.report(t).ByGateway
	require.Equal(t, Spread{40, 40, 500}, g.P99)
	require.Equal(t, Spread{0, 0, 10}, g.Late)
}

func TestTheSlowestAreBlamedOnAFaultOnlyIfItMetThem(t *testing.T) {
	for cause, fault := range map[string]record.Fault{
		"worker_fault":  {Node: "worker-1", Began: time.Second, Ended: 2 * time.Second},
		"gateway_fault": {Node: "gateway-1", Began: time.Second, Ended: 2 * time.Second},
		"to_worker":     {Node: "worker-1", Began: 3 * time.Second, Ended: 4 * time.Second},
	} {
		s := newScript(t, 0)
		for channel, held := range []time.Duration{0, 0, 500 * milli} {
			wait := held + 40*milli
			s.segment(uint32(channel), record.Listed, wait, wait, wait, wait)
			key := s.task(0, uint32(channel), 0, -time.Second)
			s.Write(&record.Trailer{TaskKey: key, At: time.Second + held})
			s.Write(&record.Reply{TaskKey: key, At: time.Second + held + 30*milli, Quality: record.Right, Output: proof.Hash{byte(channel), 0, 1}})
		}
		s.Write(&fault)
		s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{}})
		require.Equal(t, map[string]Number{cause: 1}, s.report(t).StagesMs.Causes)
	}
}
