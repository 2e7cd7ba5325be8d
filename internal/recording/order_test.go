package recording

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAChannelsBackupIsInAnotherZoneThanItsOwner(t *testing.T) {
	var named, unnamed []*v1.Recorder
	for i, place := range []string{"ea", "ea", "ea", "eb", "wa", "wa"} {
		name := fmt.Sprint("recorder-", i)
		named, unnamed = append(named, &v1.Recorder{Name: name, Region: place[:1], Zone: place[1:]}), append(unnamed, &v1.Recorder{Name: name})
	}
	for i := range 200 {
		channel := fmt.Sprint("channel-", i)
		order := Order(named, channel)
		owner, backup := order[0], order[1]
		require.Equal(t, Order(unnamed, channel)[0].Name, owner.Name, "nodes of the last release must choose the same owner")
		require.NotEqual(t, LocationOf(owner), LocationOf(backup))
		require.Equal(t, "e", backup.Region, "east has two zones, and west has one")
	}

	for _, r := range named[3:] {
		r.Absent = true
	}
	require.Len(t, Order(named, "news"), 3, "the zone that is left carries on")
}
