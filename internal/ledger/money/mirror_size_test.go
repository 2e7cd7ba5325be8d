package money_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestACatalogOfLargeChannelsComesInPagesThatFitAnEntry(t *testing.T) {
	w := newCellsWorld(t)
	mirror, host := w.newMirror(1), strings.Repeat("a", 980)
	for i := range 150 {
		name := w.createIn(1, fmt.Sprint("c", i)).Name
		for j := range 10 {
			w.edit(&pb.UpdateChannelRequest{Name: name, AddRestream: &pb.Restream{Id: fmt.Sprintf("%016x", j), Server: "rtmp://" + host, SealedUrl: []byte(host)}})
		}
	}
	for more := true; more; more = mirror.read() {
		page, err := w.m.Catalog(1, mirror.m.MirrorRequest(1))
		require.NoError(t, err)
		require.Less(t, proto.Size(page), 1<<20+64<<10)
	}

	listed, channels := new(pb.ListChannelsResponse), 0
	for more := true; more; more = listed.Next != "" {
		var err error
		listed, err = w.m.Channels(admin, &pb.ListChannelsRequest{After: listed.Next, Limit: 1000})
		require.NoError(t, err)
		require.Less(t, proto.Size(listed), 2<<20+64<<10, "so does a list")
		channels += len(listed.Channels)
	}
	require.GreaterOrEqual(t, channels, 150)
}
