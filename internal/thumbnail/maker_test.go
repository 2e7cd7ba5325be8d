package thumbnail

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

const decodeTime = 20 * time.Millisecond

type slowDecoder struct{ decodes atomic.Int32 }

func (d *slowDecoder) JPEG(_ context.Context, segment []byte, _ int) ([]byte, error) {
	d.decodes.Add(1)
	time.Sleep(decodeTime)
	return segment, nil
}

func TestEachPictureIsMadeOnceAndALongQueueIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		decoder, began := new(slowDecoder), time.Now()
		maker := NewMaker(decoder, 2)
		picture := func(n byte) ([]byte, error) {
			return maker.Picture(t.Context(), proof.Hash{n}, 320, func(context.Context) ([]byte, error) { return []byte{n}, nil })
		}
		var viewers sync.WaitGroup
		for viewer := range 10 * 2 * queuePerDecoder {
			viewers.Go(func() {
				got, err := picture(byte(viewer / 10))
				assert.NoError(t, err)
				assert.Equal(t, []byte{byte(viewer / 10)}, got)
			})
		}
		synctest.Wait()
		_, err := picture(255)
		require.ErrorIs(t, err, ErrBusy)
		require.Zero(t, time.Since(began))
		viewers.Wait()
		_, err = picture(0)
		require.NoError(t, err)
		require.Equal(t, queuePerDecoder*decodeTime, time.Since(began))
		require.EqualValues(t, 2*queuePerDecoder, decoder.decodes.Load())
	})
}
