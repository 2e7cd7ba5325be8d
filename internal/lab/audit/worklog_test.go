package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestTwoAssignmentsOfOneInstantShareNoTrailer(t *testing.T) {
	log := newWorkLog()
	for serial, channel := range []uint32{4, 4, 7} {
		log.note(&record.Task{TaskKey: record.TaskKey{Serial: uint64(serial)}, At: sec, Channel: channel})
	}
	require.Equal(t, []record.TaskKey{{Serial: 0}, {Serial: 1}}, log.assignment(record.TaskKey{}))
}
