package gateway

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/transport/proxies"
	"github.com/tombola-live/tombola/internal/zones"
)

// Config is a gateway's settings.
type Config struct {
	// Network is the path of the network file.
	Network string `yaml:"network"`
	// Key is the path of the gateway's key file.
	Key string `yaml:"key"`
	// Cell is the one whose channels it carries. It passes requests for any other channel on to a gateway of that one's.
	Cell uint32 `yaml:"cell"`
	// Dir is the folder for disputes that the ledger does not have yet. Empty means one that is named after Key.
	Dir string `yaml:"dir"`
	// HTTP is the address for viewers, publishers and HTTP uploads.
	HTTP string `yaml:"http"`
	// HTTPS is an address that serves the same over TLS. Empty turns it off.
	HTTPS string `yaml:"https"`
	// TLSCert and TLSKey are the paths of its certificate chain and private key, in PEM.
	TLSCert string `yaml:"tls_cert"`
	TLSKey  string `yaml:"tls_key"`
	// RTMP is the address for encoders that speak RTMP. Empty turns it off.
	RTMP string `yaml:"rtmp"`
	// RTMPS is an address that takes the same over TLS, with the certificate of HTTPS. Empty turns it off.
	RTMPS string `yaml:"rtmps"`
	// SRT is the UDP address for encoders that speak SRT. Empty turns it off.
	SRT string `yaml:"srt"`
	// Link is the address for workers and other gateways.
	Link string `yaml:"link"`
	// AdvertiseLink is the host:port at which others reach Link. Empty means Link itself.
	AdvertiseLink string `yaml:"advertise_link"`
	// URL is the base URL at which others reach the gateway. Empty means that of HTTPS, or else of HTTP.
	URL string `yaml:"url"`
	// IngestHost is a public name that leads encoders to any gateway. Channels' URLs have it, if it is set.
	IngestHost string `yaml:"ingest_host"`
	// These are the ports at which encoders reach RTMP, RTMPS and SRT, if a NAT or a container publishes them under other numbers.
	PublicRTMPPort  uint32 `yaml:"public_rtmp_port"`
	PublicRTMPSPort uint32 `yaml:"public_rtmps_port"`
	PublicSRTPort   uint32 `yaml:"public_srt_port"`
	// CDNURL is the base URL of a cache in front of the gateways. Channels' URLs have it, and the player then names no gateway.
	CDNURL string `yaml:"cdn_url"`
	// MemoryMB bounds the process. Past its shares, ingest is refused. 0 means half of the machine's.
	MemoryMB int `yaml:"memory_mb"`
	// Window is how long a segment stays listed.
	Window time.Duration `yaml:"window"`
	// AuthWebhook is a URL that must approve each broadcast, after its stream key has. Empty means none.
	AuthWebhook string `yaml:"auth_webhook"`
	// EventWebhook is a URL that is told of broadcasts, gaps, low funds and convictions. Empty means none.
	EventWebhook string `yaml:"event_webhook"`
	// WebhookSecret signs the requests to both, and must be set with either.
	WebhookSecret string `yaml:"webhook_secret"`
	// RestreamNetworks are the loopback, private or link-local networks to which tenants may restream all the same.
	RestreamNetworks []string `yaml:"restream_networks"`
	// ProxyProtocolFrom lists the balancers that begin each connection to HTTP, HTTPS, RTMP and RTMPS with a PROXY header.
	ProxyProtocolFrom []string `yaml:"proxy_protocol_from"`
	// ForwardedForFrom lists the HTTP proxies whose X-Forwarded-For is believed.
	ForwardedForFrom []string `yaml:"forwarded_for_from"`
	// DrainTime is how long it goes on serving after it is told to stop.
	DrainTime time.Duration `yaml:"drain_time"`

	// Leaves has it leave the network once it has been told to stop, and has drained.
	Leaves bool `yaml:"-"`
	// Location is where it runs.
	Location zones.Location `yaml:"-"`
	// Simulated says that it shares its process with other nodes, on a simulated clock. It then neither measures nor tunes the process.
	Simulated bool `yaml:"-"`
	// Ready is called once the gateway can serve.
	Ready func() `yaml:"-"`
	// Health is given a check of whether it still can.
	Health func(check func() error) `yaml:"-"`
	// Ports may be nil.
	Ports KeptPorts `yaml:"-"`

	// httpsURL is the base URL of HTTPS, unless URL was given as one.
	httpsURL string
	// These are ProxyProtocolFrom and ForwardedForFrom.
	balancers, forwarders proxies.List
}

// Defaults returns the settings of a gateway on loopback.
func Defaults() Config {
	return Config{
		Network: "network.json", Key: "gateway.key",
		HTTP: "127.0.0.1:8080", RTMP: "127.0.0.1:1935", SRT: "127.0.0.1:8890", Link: "127.0.0.1:7200",
		Window: 13500 * time.Millisecond, RestreamNetworks: []string{}, ProxyProtocolFrom: []string{}, ForwardedForFrom: []string{},
	}
}

// complete checks the settings, and fills in those that follow from others.
func (c *Config) complete() error {
	// To listen on "" would be to listen on every interface.
	for key, address := range map[string]string{"http": c.HTTP, "link": c.Link} {
		if address == "" {
			return fmt.Errorf("gateway.%s is empty, and cannot be turned off; give it a host:port, on 127.0.0.1 if nobody else should reach it", key)
		}
	}
	if c.MemoryMB == 0 {
		var err error
		if c.MemoryMB, err = machineMemoryMB(); err != nil {
			return err
		}
	}
	if c.MemoryMB < leastMemoryMB {
		return fmt.Errorf("gateway.memory_mb must be at least %d, or 0 for half of this machine's memory", leastMemoryMB)
	}
	if c.Window < 8*time.Second || c.Window > 10*time.Minute {
		return errors.New("gateway.window must be between 8s and 10m")
	}
	if c.DrainTime < 0 {
		return errors.New("gateway.drain_time must be 0 or more, such as 30s")
	}
	if c.HTTPS+c.RTMPS == "" && c.TLSCert+c.TLSKey != "" {
		return errors.New("gateway.tls_cert and gateway.tls_key are for gateway.https or gateway.rtmps, and neither is set; give one an address such as 0.0.0.0:443")
	}
	if c.AdvertiseLink == "" {
		c.AdvertiseLink = c.Link
	}
	listening := ports.Config{Section: "gateway", RTMP: c.RTMP, RTMPS: c.RTMPS, SRT: c.SRT}
	public, err := listening.Advertise("ingest_host", ports.Address{Host: c.IngestHost, RTMP: c.PublicRTMPPort, RTMPS: c.PublicRTMPSPort, SRT: c.PublicSRTPort})
	if err != nil {
		return err
	}
	c.IngestHost, c.PublicRTMPPort, c.PublicRTMPSPort, c.PublicSRTPort = public.Host, public.RTMP, public.RTMPS, public.SRT
	if err := errors.Join(c.completeURLs(), c.completeProxies()); err != nil {
		return err
	}
	if c.AuthWebhook+c.EventWebhook != "" && c.WebhookSecret == "" {
		return errors.New("a webhook needs gateway.webhook_secret, or your service could not tell its requests from anyone's; make one with `openssl rand -base64 32`")
	}
	c.CDNURL = strings.TrimRight(c.CDNURL, "/")
	host, _, err := net.SplitHostPort(c.AdvertiseLink)
	if err != nil || !reachable(host) {
		return fmt.Errorf("others cannot dial %q; set gateway.advertise_link to this machine's host:port", c.AdvertiseLink)
	}
	for key, value := range map[string]string{"url": c.URL, "cdn_url": c.CDNURL, "auth_webhook": c.AuthWebhook, "event_webhook": c.EventWebhook} {
		u, err := url.Parse(value)
		if value != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || !reachable(u.Hostname())) {
			return fmt.Errorf("set gateway.%s to an http or https URL with a host that can be dialled", key)
		}
	}
	return nil
}

func reachable(host string) bool { return host != "" && !net.ParseIP(host).IsUnspecified() }
