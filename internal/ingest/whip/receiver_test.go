package whip

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A browser sends 25 pictures and 50 packets of sound a second to a receiver, over a link that the test describes. Its clock moves in steps of 10 ms.
// Its numbers and timestamps wrap in the first seconds.
type browser struct {
	t *testing.T
	// Each way takes delay. The sound takes soundDelay more, and its clock is fast by that many parts in a million.
	delay, soundDelay time.Duration
	fastPPM           int64
	// loses says which packets are lost. resends says that it obeys requests for those.
	loses   func(video bool) bool
	resends bool
	// muted says when it has no microphone. The sound's clock then stands still, as Chromium's does.
	muted func() bool
	// heldUp says how much longer a packet takes, and reportOff how wrongly a report is dated.
	heldUp, reportOff func(video bool) time.Duration
	// sets says whether a keyframe has parameter sets, if not all do. offered are those of its offer.
	sets    func(n int) bool
	offered parameterSets

	receiver *receiver
	now      time.Duration
	events   map[time.Duration][]func()
	payloads codecs.H264Payloader
	sent     map[uint16]*rtp.Packet
	numbers  [2]uint16
	wantsKey bool
	// stood is for how many samples the sound's clock has stood still.
	stood int64
	// keys has the pictures that it made keyframes.
	keys []int

	pictures, sounds []mpegts.Frame
	dropped          map[string]int
	// mostApart is how far one track has been passed on ahead of the other.
	mostApart ticks
}

const firstStamp = 1<<32 - 100_000

func (b *browser) send(seconds int) {
	b.events, b.sent, b.numbers, b.wantsKey = map[time.Duration][]func(){}, map[uint16]*rtp.Packet{}, [2]uint16{65500, 65500}, true
	b.dropped = map[string]int{}
	b.receiver = newReceiver(func(codec mpegts.Codec, f mpegts.Frame) error {
		if f.Data = slices.Clone(f.Data); codec == mpegts.Opus {
			b.sounds = append(b.sounds, f)
		} else {
			b.pictures = append(b.pictures, f)
		}
		if len(b.sounds) > 0 && len(b.pictures) > 0 {
			b.mostApart = max(b.mostApart, mpegts.Apart(ticks(b.sounds[len(b.sounds)-1].PTS), ticks(b.pictures[len(b.pictures)-1].PTS)))
		}
		return nil
	}, func(what, _ string) { b.dropped[what]++ })
	b.receiver.video.sets = b.offered
	for sounds := int64(0); b.now < time.Duration(seconds+1)*time.Second; b.now += 10 * time.Millisecond {
		if b.now < time.Duration(seconds)*time.Second {
			if b.now%(40*time.Millisecond) == 0 {
				b.sendPicture(int(b.now / (40 * time.Millisecond)))
			}
			for ; sounds*960 <= b.samples(); sounds++ {
				if b.muted != nil && b.muted() {
					b.stood += 960
					continue
				}
				// Each says when it was heard.
				heard := binary.BigEndian.AppendUint32([]byte{0xf8}, uint32(sounds*20_000_000/(1_000_000+b.fastPPM)))
				b.transmit(false, &rtp.Packet{Header: rtp.Header{Timestamp: uint32(firstStamp + 7777 + sounds*960 - b.stood)}, Payload: heard})
			}
			if b.now%time.Second == 500*time.Millisecond {
				b.sendReports()
			}
		}
		for i := 0; i < len(b.events[b.now]); i++ {
			b.events[b.now][i]()
		}
		feedback, err := b.receiver.tick(time.Unix(1, 0).Add(b.now))
		require.NoError(b.t, err)
		b.after(b.delay+10*time.Millisecond, func() { b.obey(feedback) })
	}
}

func (b *browser) samples() int64 {
	return b.now.Milliseconds() * 48 * (1_000_000 + b.fastPPM) / 1_000_000
}

func (b *browser) after(wait time.Duration, do func()) {
	b.events[b.now+wait] = append(b.events[b.now+wait], do)
}

// pictureNumbered has two slices, each of several packets.
func pictureNumbered(n int, key bool) (data []byte) {
	const start = "\x00\x00\x00\x01"
	kind := byte(0x41)
	if key {
		_, sps, pps := h26x.FirstSets(h26x.H264, h26x.BlackKeyframe())
		data, kind = slices.Concat([]byte(start), sps, []byte(start), pps), 0x65
	}
	slice := slices.Concat([]byte(start), []byte{kind}, bytes.Repeat([]byte{byte(n>>7) | 0x80, byte(n) | 0x80}, 1500))
	second := slices.Concat(slice[:len(start)+1], []byte{0x40}, slice[len(start)+1:]) // It begins at another macroblock than the first.
	return slices.Concat(data, slice, second)
}

func numberOf(f mpegts.Frame) int {
	return int(f.Data[len(f.Data)-2]&0x7f)<<7 | int(f.Data[len(f.Data)-1]&0x7f)
}

func (b *browser) sendPicture(n int) {
	data := pictureNumbered(n, b.wantsKey)
	if b.wantsKey && b.sets != nil && !b.sets(n) {
		data = data[len(data)-len(pictureNumbered(n, false)):]
	}
	payloads := b.payloads.Payload(1200, data)
	if b.wantsKey {
		b.keys, b.wantsKey = append(b.keys, n), false
	}
	for i, payload := range payloads {
		b.transmit(true, &rtp.Packet{Header: rtp.Header{Timestamp: uint32(firstStamp + n*3600), Marker: i == len(payloads)-1}, Payload: payload})
	}
	b.transmit(true, &rtp.Packet{}) // Padding.
}

func (b *browser) sendReports() {
	for i, stamp := range []int64{firstStamp + b.now.Milliseconds()*90, firstStamp + 7777 + b.samples() - b.stood} {
		video, wall := i == 0, b.now
		if !video && b.muted != nil && b.muted() {
			continue
		}
		if b.reportOff != nil {
			wall += b.reportOff(video)
		}
		ntp := 3_900_000_000<<32 + uint64(wall.Milliseconds()<<32/1000)
		b.after(b.delay, func() {
			require.NoError(b.t, b.receiver.take(arrival{video: video, at: time.Unix(1, 0).Add(b.now), report: &rtcp.SenderReport{NTPTime: ntp, RTPTime: uint32(stamp)}}))
		})
	}
}

func (b *browser) transmit(video bool, p *rtp.Packet) {
	if video {
		p.SequenceNumber, b.sent[b.numbers[0]] = b.numbers[0], p
		b.numbers[0]++
	} else {
		p.SequenceNumber = b.numbers[1]
		b.numbers[1]++
	}
	b.carry(video, p)
}

func (b *browser) carry(video bool, p *rtp.Packet) {
	wait := b.delay
	if !video {
		wait += b.soundDelay
	}
	if b.heldUp != nil {
		wait += b.heldUp(video).Truncate(10 * time.Millisecond)
	}
	if b.loses == nil || !b.loses(video) {
		b.after(wait, func() {
			require.NoError(b.t, b.receiver.take(arrival{video: video, at: time.Unix(1, 0).Add(b.now), packet: p}))
		})
	}
}

func (b *browser) obey(feedback []rtcp.Packet) {
	for _, packet := range feedback {
		nack, isNACK := packet.(*rtcp.TransportLayerNack)
		b.wantsKey = b.wantsKey || !isNACK
		for i := 0; isNACK && b.resends && i < len(nack.Nacks); i++ {
			for _, number := range nack.Nacks[i].PacketList() {
				b.carry(true, b.sent[number])
			}
		}
	}
}

// requireNothingDamaged wants each picture whole, at its time, and straight after the one before unless it is a keyframe.
func (b *browser) requireNothingDamaged() {
	first := b.pictures[0]
	for i, f := range b.pictures {
		n := numberOf(f)
		require.True(b.t, bytes.Equal(pictureNumbered(n, slices.Contains(b.keys, n)), f.Data), "picture %d", n)
		require.EqualValues(b.t, (n-numberOf(first))*3600, f.PTS.Sub(first.PTS))
		require.True(b.t, f.Key || i > 0 && numberOf(b.pictures[i-1]) == n-1, "picture %d", n)
	}
}

func losing(share float64) func(bool) bool {
	random := rand.New(rand.NewPCG(1, 2))
	return func(bool) bool { return random.Float64() < share }
}

func TestKeyframesComeEveryTwoSecondsHoweverFarTheSenderIs(t *testing.T) {
	for _, delay := range []time.Duration{0, 30 * time.Millisecond, 140 * time.Millisecond} {
		b := &browser{t: t, delay: delay}
		b.send(60)
		b.requireNothingDamaged()
		require.Len(t, b.pictures, 60*25)
		require.InDelta(t, 30, len(b.keys), 1)
		for i, n := range b.keys[:30] {
			require.InDelta(t, 50*i, n, map[bool]float64{true: 8, false: 2}[i < 8], "keyframes %v", b.keys)
		}
	}
}

func TestLostPacketsAreAskedForAgain(t *testing.T) {
	b := &browser{t: t, delay: 50 * time.Millisecond, loses: losing(0.03), resends: true}
	b.send(60)
	b.requireNothingDamaged()
	require.GreaterOrEqual(t, len(b.pictures), 60*25-1, "nothing shows that the very last packet is lost")
	require.Zero(t, b.dropped[ingest.DroppedVideo])
}

func TestAfterALossForGoodNothingIsShownUntilAKeyframe(t *testing.T) {
	b := &browser{t: t, delay: 20 * time.Millisecond, loses: losing(0.002)}
	b.send(120)
	b.requireNothingDamaged()
	require.NotZero(t, b.dropped[ingest.DroppedVideo])
	require.Greater(t, len(b.pictures), 120*25*2/3)
}

func TestVideoResumesAfterMorePacketsAreLostThanAreHeld(t *testing.T) {
	b := &browser{t: t, resends: true}
	b.loses = func(bool) bool { return b.now > 3*time.Second && b.now < 20*time.Second }
	b.send(25)
	b.requireNothingDamaged()
	require.Equal(t, 25*25-1, numberOf(b.pictures[len(b.pictures)-1]))
	require.Greater(t, len(b.pictures), 7*25)
}

func TestSoundStaysUnbrokenAndInSync(t *testing.T) {
	for name, b := range map[string]*browser{
		"it comes later than the video": {soundDelay: 300 * time.Millisecond},
		"its clock is fast":             {fastPPM: 500},
		"its clock is slow":             {fastPPM: -500},
		"packets are lost":              {loses: losing(0.05), resends: true},
	} {
		t.Run(name, func(t *testing.T) {
			b.t = t
			b.send(600)
			zero := b.pictures[0].PTS.Add(-3600 * int64(numberOf(b.pictures[0])))
			for i, f := range b.sounds[1:] {
				require.EqualValues(t, 20*ms, f.PTS.Sub(b.sounds[i].PTS))
				if isOwn := len(f.Data) == 5 && !bytes.Equal(f.Data, b.sounds[i].Data); i > 50 && isOwn {
					require.InDelta(t, binary.BigEndian.Uint32(f.Data[1:]), f.PTS.Sub(zero)/mpegts.TicksPerMs, 20)
				}
			}
			require.InDelta(t, 600*50, len(b.sounds), 20)
		})
	}
}

func FuzzPackets(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x05\x7c\x85abc\x81\x01\x00\x03\x7c\x45a"))
	f.Fuzz(func(t *testing.T, script []byte) {
		r, now := newReceiver(func(mpegts.Codec, mpegts.Frame) error { return nil }, func(string, string) {}), time.Unix(1, 0)
		for len(script) >= 4 {
			head, size := script[:4], min(int(script[3]), len(script)-4)
			p := &rtp.Packet{Header: rtp.Header{Marker: head[0]&0x80 != 0, SequenceNumber: uint16(head[1]) << (head[0] >> 4 & 7), Timestamp: uint32(head[2]) << 12}, Payload: script[4 : 4+size]}
			script, now = script[4+size:], now.Add(30*time.Millisecond)
			require.NoError(t, r.take(arrival{video: head[0]&1 != 0, at: now, packet: p}))
			_, err := r.tick(now)
			require.NoError(t, err)
			require.LessOrEqual(t, len(r.videoPackets.slots), maxHeld)
		}
	})
}
