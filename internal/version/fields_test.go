package version_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

func TestAFieldOfALaterVersionIsFoundAndClearedAtAnyDepth(t *testing.T) {
	released := &moneyv1.Snapshot{Round: 3, Records: []*moneyv1.Record{{Version: 1}, {Version: 2}}}
	require.Nil(t, version.InactiveField(released, version.V8-1))

	newer := proto.CloneOf(released)
	newer.Records[1].Record = &moneyv1.Record_Witnesses{Witnesses: &pb.Witnesses{}}
	require.Nil(t, version.InactiveField(newer, version.V8))
	require.EqualValues(t, "witnesses", version.InactiveField(newer, version.V8-1).Name())

	version.ClearInactiveFields(newer, version.V8)
	require.False(t, proto.Equal(released, newer))
	version.ClearInactiveFields(newer, version.V8-1)
	require.True(t, proto.Equal(released, newer))
}
