package whip

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
)

// heardWithin is the time between two receiver reports.
const heardWithin = time.Second

// A whileHeard sends receiver reports only while something comes from the sender. The library reports every second in any case,
// so a page could not tell that its uplink is dead.
type whileHeard struct {
	interceptor.NoOp
	// last is in nanoseconds since the process's start.
	last atomic.Int64
}

var processStart = time.Now()

func (h *whileHeard) note() { h.last.Store(int64(time.Since(processStart))) }

// NewInterceptor implements interceptor.Factory, for one connection.
func (h *whileHeard) NewInterceptor(string) (interceptor.Interceptor, error) { return h, nil }

// BindRTCPWriter implements interceptor.Interceptor.
func (h *whileHeard) BindRTCPWriter(writer interceptor.RTCPWriter) interceptor.RTCPWriter {
	return interceptor.RTCPWriterFunc(func(packets []rtcp.Packet, attributes interceptor.Attributes) (int, error) {
		if slices.ContainsFunc(packets, isReceiverReport) && time.Since(processStart)-time.Duration(h.last.Load()) > heardWithin {
			return 0, nil
		}
		return writer.Write(packets, attributes)
	})
}

func isReceiverReport(p rtcp.Packet) bool {
	_, is := p.(*rtcp.ReceiverReport)
	return is
}
