package recorder

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/zones"
)

const leastMemoryMB = 128

// Config is a recorder's settings.
type Config struct {
	// Network is the path of the network file.
	Network string `yaml:"network"`
	// Key is the path of the recorder's key file.
	Key string `yaml:"key"`
	// Cell is the one whose channels it records.
	Cell uint32 `yaml:"cell"`
	// Dir is the folder in which segments wait while the store is slow or down.
	Dir string `yaml:"dir"`
	// Store is the folder or the s3:// URL that all recorders share.
	Store string `yaml:"store"`
	// AccessKey and SecretKey are for an S3 store.
	AccessKey string `yaml:"access_key"`
	SecretKey string `yaml:"secret_key"`
	// Link is the address at which gateways and the API read recordings.
	Link string `yaml:"link"`
	// AdvertiseLink is the host:port at which others reach Link. Empty means Link itself.
	AdvertiseLink string `yaml:"advertise_link"`
	// MemoryMB bounds the process. 0 means a quarter of the machine's.
	MemoryMB int `yaml:"memory_mb"`
	// KeptSourcesMB bounds the sources of segments that were not listed, while they wait in Dir. 0 means a quarter of that disk.
	KeptSourcesMB int `yaml:"kept_sources_mb"`

	// Location is where it runs.
	Location zones.Location `yaml:"-"`
	// Ready is called once the recorder follows the ledger.
	Ready func() `yaml:"-"`
	// Health is given a check of whether it still does.
	Health func(check func() error) `yaml:"-"`
}

// Defaults returns the settings of a recorder on loopback.
func Defaults() Config {
	return Config{Network: "network.json", Key: "recorder.key", Dir: "recorder-data", Store: "recordings", Link: "127.0.0.1:7400"}
}

// StoreIsPath reports whether Store is a folder's path, and not a URL.
func (c *Config) StoreIsPath() bool { return !strings.Contains(c.Store, "://") }

// complete checks the settings, and fills in those that follow from others.
func (c *Config) complete() error {
	switch "" {
	case c.Store:
		return errors.New("recorder.store is empty; name a folder, or s3://BUCKET")
	case c.Dir:
		return errors.New("recorder.dir is empty; name a folder on this machine's disk")
	case c.Link:
		return errors.New("recorder.link is empty, and cannot be turned off; give it a host:port")
	}
	c.AdvertiseLink = cmp.Or(c.AdvertiseLink, c.Link)
	if host, _, err := net.SplitHostPort(c.AdvertiseLink); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("others cannot dial %q; set recorder.advertise_link to this machine's host:port", c.AdvertiseLink)
	}
	if c.KeptSourcesMB < 0 {
		return errors.New("recorder.kept_sources_mb cannot be negative; give it a size, or 0 for a quarter of the disk of recorder.dir")
	}
	if c.MemoryMB == 0 {
		machine, err := budget.MachineMB()
		if err != nil {
			return fmt.Errorf("this machine's memory is not known; set recorder.memory_mb: %w", err)
		}
		c.MemoryMB = max(machine/4, leastMemoryMB)
	}
	if c.MemoryMB < leastMemoryMB {
		return fmt.Errorf("recorder.memory_mb must be at least %d, or 0 for a quarter of this machine's memory", leastMemoryMB)
	}
	return nil
}
