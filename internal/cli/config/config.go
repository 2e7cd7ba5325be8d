// Package config reads a node's settings: the defaults, then its file, then the environment.
package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/gateway"
	"github.com/tombola-live/tombola/internal/ingestnode"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/recorder"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/zones"
)

// A File holds every role's settings. A node reads the section of its own role; a referee reads Worker.
type File struct {
	// Ops is the address of the private port, or empty for none.
	Ops string `yaml:"ops"`
	// Region and Zone say where the machine is. Both may be empty.
	Region string `yaml:"region"`
	Zone   string `yaml:"zone"`
	// LeaveOnStop is nil unless it was set. See Leaves.
	LeaveOnStop *bool             `yaml:"leave_on_stop"`
	Enrol       enrolment.Config  `yaml:"enrol"`
	Log         Log               `yaml:"log"`
	Ledger      ledger.Config     `yaml:"ledger"`
	Gateway     gateway.Config    `yaml:"gateway"`
	Ingest      ingestnode.Config `yaml:"ingest"`
	Recorder    recorder.Config   `yaml:"recorder"`
	Worker      worker.Config     `yaml:"worker"`
}

// Leaves reports whether a gateway, an ingest process or a worker leaves the network when it is told to stop.
// By default only one that enrols by itself does. Staff want to hear of any other that is down.
// See journal/decisions/staff/enrolment-and-leaving.md.
func (f *File) Leaves() bool {
	if f.LeaveOnStop == nil {
		return f.Enrol.Token != ""
	}
	return *f.LeaveOnStop
}

// Defaults returns the settings of a node that has no file.
func Defaults() *File {
	return &File{
		Ops:      "127.0.0.1:9470",
		Log:      Log{Level: "info", Format: "text"},
		Ledger:   ledger.Defaults(),
		Gateway:  gateway.Defaults(),
		Ingest:   ingestnode.Defaults(),
		Recorder: recorder.Defaults(),
		Worker:   worker.Defaults(),
	}
}

// Load reads the file at path, unless that is empty, and applies the environment.
func Load(path string) (*File, error) {
	f := Defaults()
	if path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("config file: %w", err)
		}
		// A failed copy must not start a gateway without its auth webhook, or a ledger node on the wrong folder.
		if len(bytes.TrimSpace(text)) == 0 {
			return nil, fmt.Errorf("config file %s is empty; write its settings, or name no file to use the defaults", path)
		}
		if err := Decode(text, f); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		f.anchor(filepath.Dir(path))
	}
	if err := override(reflect.ValueOf(f).Elem(), os.Environ()); err != nil {
		return nil, err
	}
	location, err := zones.Parse(f.Region, f.Zone)
	f.Ledger.Location, f.Gateway.Location, f.Ingest.Location, f.Recorder.Location = location, location, location, location
	return f, err
}

// anchor makes paths mean the same wherever the node is started from.
func (f *File) anchor(dir string) {
	paths := []*string{
		&f.Ledger.Network, &f.Ledger.Key, &f.Ledger.NetworkKey, &f.Ledger.Dir, &f.Ledger.Archive, &f.Ledger.ChangeLog,
		&f.Gateway.Network, &f.Gateway.Key, &f.Gateway.Dir, &f.Gateway.TLSCert, &f.Gateway.TLSKey,
		&f.Ingest.Network, &f.Ingest.Key, &f.Ingest.TLSCert, &f.Ingest.TLSKey,
		&f.Recorder.Network, &f.Recorder.Key, &f.Recorder.Dir,
		&f.Worker.Network, &f.Worker.Key, &f.Worker.Dir,
	}
	if f.Recorder.StoreIsPath() {
		paths = append(paths, &f.Recorder.Store)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
}
