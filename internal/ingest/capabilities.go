package ingest

// Capabilities say how a kind of source behaves. The zero value is a live connection, such as RTMP's.
type Capabilities struct {
	// SendsFiles says that it has no connection. A file has been read before its broadcast begins, and stays at the gateway that has it.
	SendsFiles bool
	// WaitsForReader says that its writer blocks while nothing is read, and loses nothing. It may be a file, which a standby would throw away.
	WaitsForReader bool
	// NeverReconnects says that nothing is gained by closing it when it is idle.
	NeverReconnects bool
	// Overruns says that it goes on sending while nothing is read, so it cannot be held back for long.
	Overruns bool
}

var capabilities = map[string]Capabilities{
	ProtocolHTTP: {SendsFiles: true},
	ProtocolSRT:  {Overruns: true},
	ProtocolWHIP: {Overruns: true},
	ProtocolPipe: {WaitsForReader: true, NeverReconnects: true},
}

// Capabilities returns those of its protocol.
func (r *Request) Capabilities() Capabilities { return capabilities[r.Protocol] }

// isLive reports whether it is an encoder that does not expect to be read more slowly than it sends.
func (c Capabilities) isLive() bool { return !c.SendsFiles && !c.WaitsForReader }
