package money

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestTheFirstRecordingStoreIsKeptFromVersion7(t *testing.T) {
	m := New()
	m.rules = new(pb.Rules)
	note := func(version uint32, id, location string) {
		store := &moneyv1.RecordingStore{Id: id, Locations: []string{location}}
		m.Apply(Encode(&moneyv1.Command{Version: version, Change: &moneyv1.Command_NoteRecordingStore{NoteRecordingStore: store}}))
	}
	note(version6, "early", "/early")
	require.False(t, m.WouldNoteStore("a", "/a"))
	note(version7, "a", "/a")
	note(version7, "b", "/b")
	note(version7, "a", "s3://a")
	restored := New()
	require.NoError(t, restored.Restore(m.Snapshot()))
	require.Equal(t, "a", restored.RecordingStore().GetId())
	require.Equal(t, []string{"/a", "s3://a"}, restored.RecordingStore().GetLocations())
}
