package zones

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNamesAreTakenAsUsersTypeThem(t *testing.T) {
	l, err := Parse(" EU-West-1\r", "eu-west-1A ")
	require.NoError(t, err)
	assert.Equal(t, "eu-west-1/eu-west-1a", l.String())
	for _, bad := range []string{"a b", "a/b", "<b>", "ü", strings.Repeat("a", 64)} {
		_, err := Parse("", bad)
		assert.ErrorContains(t, err, "zone", bad)
	}
}

func TestACopyIsPlacedByRegionAndZone(t *testing.T) {
	for _, c := range []struct {
		a, b Location
		want Placement
	}{
		{Location{"east", "a"}, Location{"east", "b"}, OtherZone},
		{Location{"", "a"}, Location{"", "b"}, OtherZone},
		{Location{"east", "a"}, Location{"west", "a"}, OtherRegion},
		{Location{"east", ""}, Location{"west", ""}, OtherRegion},
		{Location{"east", "a"}, Location{"east", "a"}, SameZone},
		{Location{"east", ""}, Location{"east", ""}, SameZone},
		{Location{"east", "a"}, Location{"east", ""}, Unknown},
		{Location{"east", "a"}, Location{"", "a"}, Unknown},
		{Location{"east", "a"}, Location{}, Unknown},
		{Location{}, Location{}, Unknown},
	} {
		assert.Equal(t, c.want, c.a.PlacementAt(c.b), "%+v", c)
		assert.Equal(t, c.want, c.b.PlacementAt(c.a), "%+v", c)
	}
}
