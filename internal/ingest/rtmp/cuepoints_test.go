package rtmp

import (
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/stretchr/testify/require"
)

func TestACuePointOfXMLKeepsItsSize(t *testing.T) {
	value, err := amf0.Data{"<ad a&b/>"}.Marshal()
	require.NoError(t, err)
	text, ok := cuePointJSON(value)
	require.True(t, ok)
	require.Equal(t, `"<ad a&b/>"`, text)
}
