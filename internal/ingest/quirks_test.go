package ingest_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

var ffmpegEngine = sync.OnceValues(func() (engine.Engine, error) { return engine.New(&identity.Network{Engine: engine.FFmpeg}) })

// Each stream goes in byte for byte, and is cut, transcoded and checked as on a network.
func TestWhatFFmpegPlaysIsPlayedOrRefusedByName(t *testing.T) {
	t.Parallel()
	for _, quirk := range samples.Quirks {
		t.Run(quirk.Name, func(t *testing.T) {
			t.Parallel()
			w, stream := newWorld(t, &pipeline{}), quirk.Make(t)
			var told string
			if quirk.RTMP() {
				told = samples.SendFLV(t, w.rtmpURL(key), stream, false)
			} else if err := publisher.ServePipe(t.Context(), w.server, key, bytes.NewReader(stream)); err != nil {
				told = err.Error()
			}
			if quirk.Refusal != "" {
				assert.Contains(t, told, quirk.Refusal)
				w.awaitTrouble(t, "malformed", quirk.Refusal)
				return
			}
			require.NotContains(t, told, "malformed")
			if strings.HasPrefix(quirk.Name, "lost-packets") {
				w.awaitTrouble(t, "damage", "concealed")
			}
			await(t, "the end", w.ended)
			var rendition []byte
			for _, s := range w.listed() {
				require.False(t, s.Source.Discontinuity, "position %d", s.Source.Position)
				output := transcode(t.Context(), t, s, 400)
				if quirk.Damaged[1] == 0 {
					require.False(t, validate.Concealed(output), "a cheat could not be convicted at position %d", s.Source.Position)
				}
				rendition = slices.Concat(rendition, output)
			}
			quirk.RequirePlayed(t, rendition)
		})
	}
}

// transcode returns a rendition that has passed the structural check.
func transcode(ctx context.Context, t *testing.T, s submitted, kbps uint32) []byte {
	installed, err := ffmpegEngine()
	require.NoError(t, err)
	source, err := engine.Expect(engine.FFmpeg, &s.Source, s.Data)
	require.NoError(t, err)
	output, err := engine.Run(ctx, installed, source, proof.Profile{Height: 64, Kbps: kbps, MaxFrameRate: 30})
	require.NoError(t, err, "position %d", s.Source.Position)
	return output
}
