package e2e

import (
	"sync"
	"testing"

	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// untilKeyframe cuts an FLV file off after its first keyframe from a second on.
func untilKeyframe(flv []byte, second int) []byte {
	number := func(b []byte) int { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }
	for at := 13; ; {
		tag := flv[at:]
		at += 11 + number(tag[1:]) + 4
		if tag[0] == 9 && tag[11] == 0x17 && number(tag[4:]) >= 1000*second {
			return flv[:at]
		}
	}
}

func TestVideoJSPlaysOnAfterALastSegmentOfOnePicture(t *testing.T) {
	t.Parallel()
	spec := usualWindowSpec
	spec.Engine = engine.FFmpeg
	n := startNetwork(t, spec)
	c := n.createChannel("news", "--ladder", "240p:240:400", "--reconnect-window-s", "300", "--slate")
	n.serveAPI().call(200, "PUT /v1/channels/news/slate-picture "+slateImage(t))
	players := openStockPlayers(t)
	film := readFile(t, samples.Encode(t, "film.flv", "-f lavfi -i nullsrc=s=160x90:r=30,geq=lum=20+3*floor(T):cb=128:cr=128 "+withSound+" -t 13 -c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0 -pix_fmt yuv420p"))
	var onAir sync.WaitGroup
	defer onAir.Wait()
	onAir.Go(func() { samples.SendFLV(t, c.RTMPURL, untilKeyframe(film, 12), true) })
	awaitSegments(t, c, 3)
	players.watch(c)
	onAir.Wait()

	players.matches(`"video.js" in reports && Object.values(reports).every(({shown}) => shown.some((second) => second > 12))`, "true")
}
