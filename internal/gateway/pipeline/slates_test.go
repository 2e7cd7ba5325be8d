package pipeline

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

func TestASlateHasItsSourcesTracksWhateverIsListed(t *testing.T) {
	mono := aac.ReadHeader(aac.SilenceLike([]byte{0xff, 0xf1, 0x50, 0x40})).Format
	onlySound := playview.Listing{Renditions: []playview.Rendition{{Name: "audio", Codecs: "mp4a.40.2"}}}
	for tracks, listed := range map[playview.Tracks]playview.Listing{{Video: true, Sound: mono}: onlySound, {Sound: mono}: {}, {Video: true}: {}} {
		for _, metadata := range []bool{false, true} {
			channel := &registry.Channel{Settings: &v1.ChannelSettings{MetadataTrack: &metadata}}
			still := slateMaker{pictures: newSlatePictures(nil)}.slateAfter(t.Context(), channel, &playview.View{Tracks: tracks, Entries: []playview.Entry{{Listing: listed}}})
			made, err := slateRendition(still, 0)
			require.NoError(t, err)
			var source validate.Expectation
			source.Info, err = mpegts.Scan(made.data)
			require.NoError(t, err)
			source.Source.Frames = uint32(len(source.Info.Video.Units))
			require.Equal(t, tracks, tracksOf(&source))
			require.Equal(t, metadata, strings.Contains(string(made.data[:2*mpegts.PacketBytes]), "ID3 "))
		}
	}
}
