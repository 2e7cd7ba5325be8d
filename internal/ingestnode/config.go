package ingestnode

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/ingest/whip"
	"github.com/tombola-live/tombola/internal/transport/certfile"
	"github.com/tombola-live/tombola/internal/transport/proxies"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/web"
)

const leastMemoryMB = 128

// Config is an ingest process's settings.
type Config struct {
	// Network is the path of the network file.
	Network string `yaml:"network"`
	// Key is the path of the process's key file.
	Key string `yaml:"key"`
	// RTMP, RTMPS and SRT are the addresses for encoders. Empty turns one off.
	RTMP  string `yaml:"rtmp"`
	RTMPS string `yaml:"rtmps"`
	SRT   string `yaml:"srt"`
	// WHIP is the address for browsers, on both TCP and UDP. Empty turns it off.
	WHIP string `yaml:"whip"`
	// WHIPURL is the scheme and host at which they reach it, and WHIPMedia the IP addresses for their media. By default both follow from Host.
	WHIPURL   string   `yaml:"whip_url"`
	WHIPMedia []string `yaml:"whip_media"`
	// TLSCert and TLSKey are the paths of RTMPS's and WHIP's certificate chain and private key, in PEM.
	TLSCert string `yaml:"tls_cert"`
	TLSKey  string `yaml:"tls_key"`
	// Host is the name at which encoders reach those ports. Channels' URLs have it. Empty means the host that they listen on.
	Host string `yaml:"host"`
	// These are the ports at which encoders reach RTMP, RTMPS and SRT, if a NAT or a container publishes them under other numbers.
	PublicRTMPPort  uint32 `yaml:"public_rtmp_port"`
	PublicRTMPSPort uint32 `yaml:"public_rtmps_port"`
	PublicSRTPort   uint32 `yaml:"public_srt_port"`
	// ProxyProtocolFrom lists the balancers that begin each connection to RTMP, RTMPS and WHIP with a PROXY header.
	ProxyProtocolFrom []string `yaml:"proxy_protocol_from"`
	// MemoryMB bounds the process. 0 means an eighth of the machine's.
	MemoryMB int `yaml:"memory_mb"`
	// DrainLimit is how long it keeps its encoders after a new process has taken over its ports.
	DrainLimit time.Duration `yaml:"drain_limit"`
	// DrainTime is how long it keeps them after it is told to stop.
	DrainTime time.Duration `yaml:"drain_time"`

	// Leaves has it leave the network once it has been told to stop, and has drained.
	Leaves bool `yaml:"-"`
	// Location is where it runs.
	Location zones.Location `yaml:"-"`
	// Ops is the address of the private port, or empty.
	Ops string `yaml:"-"`
	// TakeOver has it take the ports of a running process with the same name.
	TakeOver bool `yaml:"-"`
	// Instance, if not 0, has it take them only from a process with a lower number.
	Instance uint64 `yaml:"-"`

	whipMedia []netip.AddrPort
}

// Defaults returns the settings of an ingest process on loopback.
func Defaults() Config {
	return Config{Network: "network.json", Key: "ingest.key", RTMP: "127.0.0.1:1935", SRT: "127.0.0.1:8890", DrainLimit: 12 * time.Hour, ProxyProtocolFrom: []string{}, WHIPMedia: []string{}}
}

// complete checks the settings, and fills in those that follow from others.
func (c *Config) complete() error {
	listening := cmp.Or(c.RTMP, c.RTMPS, c.SRT, c.WHIP)
	switch {
	case listening == "":
		return errors.New("ingest.rtmp, ingest.rtmps, ingest.srt and ingest.whip are all empty; give one an address such as 0.0.0.0:1935")
	case c.DrainLimit <= 0:
		return errors.New("ingest.drain_limit must be more than 0, such as 12h")
	case c.DrainTime < 0:
		return errors.New("ingest.drain_time must be 0 or more, such as 30m")
	case c.RTMPS+c.WHIP == "" && c.TLSCert+c.TLSKey != "":
		return errors.New("ingest.tls_cert and ingest.tls_key are for ingest.rtmps, which is not set; give it an address such as 0.0.0.0:1936")
	case c.RTMPS != "" && (c.TLSCert == "" || c.TLSKey == ""):
		return errors.New("ingest.rtmps needs a certificate; set ingest.tls_cert and ingest.tls_key to its PEM files")
	}
	if c.Host == "" {
		host, _, err := net.SplitHostPort(listening)
		if err != nil {
			return fmt.Errorf("an address for encoders must be a host:port: %w", err)
		}
		c.Host = host
	}
	public, err := c.ports().Advertise("host", ports.Address{Host: c.Host, RTMP: c.PublicRTMPPort, RTMPS: c.PublicRTMPSPort, SRT: c.PublicSRTPort})
	if err != nil {
		return err
	}
	c.Host, c.PublicRTMPPort, c.PublicRTMPSPort, c.PublicSRTPort = public.Host, public.RTMP, public.RTMPS, public.SRT
	if c.Host == "" || net.ParseIP(c.Host).IsUnspecified() {
		return fmt.Errorf("encoders cannot dial %q; set ingest.host to this machine's name", c.Host)
	}
	return cmp.Or(c.completeWHIP(), c.completeMemory())
}

func (c *Config) completeMemory() error {
	if c.MemoryMB == 0 {
		machine, err := budget.MachineMB()
		if err != nil {
			return fmt.Errorf("this machine's memory is not known; set ingest.memory_mb: %w", err)
		}
		c.MemoryMB = max(machine/8, leastMemoryMB)
	}
	if c.MemoryMB < leastMemoryMB {
		return fmt.Errorf("ingest.memory_mb must be at least %d, or 0 for an eighth of this machine's memory", leastMemoryMB)
	}
	return nil
}

func (c *Config) ports() ports.Config {
	return ports.Config{Section: "ingest", RTMP: c.RTMP, RTMPS: c.RTMPS, SRT: c.SRT}
}

// listen binds the TCP ports.
func (c *Config) listen(listen func(address string) (net.Listener, error), sessions *whip.SessionURLs) (_ *ports.Ports, err error) {
	wanted := c.ports()
	if wanted.Balancers, err = proxies.Parse("ingest.proxy_protocol_from", c.ProxyProtocolFrom); err != nil {
		return nil, err
	}
	if c.TLSCert+c.TLSKey != "" {
		if wanted.TLS, err = certfile.Load("ingest", c.TLSCert, c.TLSKey); err != nil {
			return nil, err
		}
	}
	wanted.WHIP = ports.WHIP{Address: c.WHIP, TLS: wanted.TLS, Media: c.whipMedia, Sessions: sessions, Pages: web.Camera()}
	return ports.ListenTCP(wanted, listen)
}

// record is what the ledger lists of the process.
func (c *Config) record() *v1.Ingest {
	return &v1.Ingest{Host: c.Host, RtmpPort: c.PublicRTMPPort, RtmpsPort: c.PublicRTMPSPort, SrtPort: c.PublicSRTPort, WhipUrl: c.WHIPURL}
}
