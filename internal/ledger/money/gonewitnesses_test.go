package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// startAt starts a gateway's process in a cell, at the address NAME:1.
func (w *world) startAt(name string, cell uint32) *pb.StartRunRequest {
	run := &pb.StartRunRequest{Run: key(name + w.id()), Cell: cell, LinkAddress: name + ":1", Url: "http://" + name}
	w.must(gateway(name), run)
	return run
}

func TestAWitnessIsGoneFromItsLeavingUntilAProcessStartsAtItsAddress(t *testing.T) {
	w, listed := newCellsWorld(t), []string{"stays:1", "leaves:1", "unknown:1"}
	w.startAt("stays", 1)
	w.must(gateway("leaves"), &pb.LeaveRequest{Role: "gateway", Name: "leaves", Run: w.startAt("leaves", 1).Run})
	require.Equal(t, []string{"leaves:1"}, w.m.GoneWitnesses(1, listed))
	w.startAt("leaves", 1)
	require.Empty(t, w.m.GoneWitnesses(1, listed))
}

func TestATakedownCountsAnEmptiedCellsGatewaysThatWereOnlyWaitedFor(t *testing.T) {
	w, listed := newCellsWorld(t), []string{"dead:1", "silent:1"}
	w.startAt("dead", 1)
	w.startAt("silent", 1)
	w.createIn(1, "rescued")
	w.createIn(2, "elsewhere")
	w.must(nil, &pb.Witnesses{Cell: 1, Addresses: listed})
	w.must(admin, &pb.FenceCellRequest{Cell: 1, Heir: new(uint32(2))})
	w.must(admin, &pb.EmptyCellRequest{Cell: 1, DeadGateways: []string{"g1", "dead", "silent"}, SilentGateways: []string{"silent"}})
	require.Equal(t, []uint32{1}, w.m.WitnessedLostCells("rescued"))
	require.Equal(t, []uint32{1}, w.m.WitnessedLostCells())
	require.Empty(t, w.m.WitnessedLostCells("elsewhere"))
	require.Equal(t, []string{"dead:1"}, w.m.GoneWitnesses(1, listed))
	w.startAt("silent", 2)
	require.Equal(t, listed, w.m.GoneWitnesses(1, listed))
}
