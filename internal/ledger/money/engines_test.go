package money_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (w *world) approval(id string) *pb.ApproveEngineRequest {
	return &pb.ApproveEngineRequest{RequestId: w.id(), Id: id}
}

func (w *world) retirement(id string) *pb.RetireEngineRequest {
	return &pb.RetireEngineRequest{RequestId: w.id(), Id: id}
}

func (w *world) liveEngines() (ids []string) {
	for _, e := range w.poll("w0", 0).Engines {
		ids = append(ids, e.Id)
	}
	return ids
}

func TestEnginesAreApprovedAndRetired(t *testing.T) {
	w := emptyWorld(t, shortRules())
	w.addOperator("op", "w0")
	first := &pb.ApproveEngineRequest{RequestId: "first", Id: "old", Description: "ffmpeg 5.1"}
	w.must(admin, first)
	w.refused(money.Unmet, admin, w.retirement("old"))
	w.refused(money.Unknown, admin, w.retirement("new"))
	w.must(admin, w.approval("new"))
	require.Equal(t, []string{"new", "old"}, w.liveEngines())

	version := w.sync(0).Version
	w.must(admin, w.retirement("old"))
	w.must(admin, w.retirement("old"))
	w.must(admin, first)
	require.Equal(t, []string{"new"}, w.liveEngines(), "a late copy of an approval changes nothing")
	changed := w.sync(version).Engines
	require.Len(t, changed, 1)
	require.True(t, changed[0].Retired)

	require.NoError(t, w.m.Restore(w.m.Snapshot()))
	require.Equal(t, "ffmpeg 5.1", w.must(admin, w.approval("old")).(*pb.Engine).Description)
	require.Equal(t, []string{"new", "old"}, w.liveEngines())
}

func TestEnginesAreBounded(t *testing.T) {
	w := emptyWorld(t, shortRules())
	w.refused(money.Invalid, admin, w.approval(""))
	for _, description := range []string{"two\nlines", strings.Repeat("x", 1025)} {
		w.refused(money.Invalid, admin, &pb.ApproveEngineRequest{RequestId: w.id(), Id: "e", Description: description})
	}
	for i := range 1000 {
		if i >= 16 {
			w.refused(money.Full, admin, w.approval(fmt.Sprint(i)))
			w.must(admin, w.retirement(fmt.Sprint(i-16)))
		}
		w.must(admin, w.approval(fmt.Sprint(i)))
	}
	w.must(admin, w.retirement("999"))
	w.refused(money.Full, admin, w.approval("1000"))
	w.must(admin, w.approval("0"))
}

func TestARefereeApprovesOnlyTheFirstEngine(t *testing.T) {
	w := emptyWorld(t, shortRules())
	w.addOperator("op", "w0")
	w.must(as("referee"), w.approval("first"))
	w.must(as("another referee"), w.approval("first"))
	w.refused(money.Unmet, as("referee"), w.approval("second"))
	w.must(admin, w.approval("second"))
	w.must(admin, w.retirement("first"))
	w.refused(money.Unmet, as("referee"), w.approval("first"))
	require.Equal(t, []string{"second"}, w.liveEngines())
}
