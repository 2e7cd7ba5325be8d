package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestRecordersTroublesAreNamed(t *testing.T) {
	type recorders = []*tombolav1.Recorder
	up := &tombolav1.Recorder{Name: "one"}
	for want, heard := range map[string]recorders{
		"no recorder runs":                       nil,
		"Only one recorder runs":                 {up},
		"two is absent":                          {up, {Name: "two", Absent: true, StoreFailure: "old news"}},
		"two fails to write to the store: 503":   {up, {Name: "two", StoreFailure: "503", BehindMs: 90_000}},
		"that the store has not taken: no space": {up, {Name: "two", StoreFailure: "503", DiskFailure: "no space"}},
		"two is over a minute behind":            {up, {Name: "two", BehindMs: 90_000}},
		"erase deleted video: 403":               {up, {Name: "two", ErasureFailure: "403"}},
		"lost segments: 3":                       {up, {Name: "two", LostLately: 3}},
	} {
		var s Summary
		s.addRecorders(&tombolav1.ListRecordersResponse{Recorders: heard, RecordedChannels: 1})
		s.diagnoseRecorders()
		require.Len(t, s.Alerts, 1, want)
		require.Contains(t, s.Alerts[0].What, want)
	}
}

func TestARecorderThatAnyNodeHearsIsUpAndItsFolderIsMentioned(t *testing.T) {
	var s Summary
	var text strings.Builder
	s.addRecorders(nil,
		&tombolav1.ListRecordersResponse{Recorders: []*tombolav1.Recorder{{Name: "one", StoreIsFolder: true}}},
		&tombolav1.ListRecordersResponse{Recorders: []*tombolav1.Recorder{{Name: "one", Absent: true}}})
	s.diagnoseRecorders()
	s.writeRecorders(&text, 10)
	require.Empty(t, s.Alerts)
	require.Contains(t, text.String(), "only as safe as its disk")
}
