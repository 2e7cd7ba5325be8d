package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// PageEntries is how many entries each page of a recording has. The last may have fewer.
	PageEntries  = 256
	maxPages     = 1 << 16
	maxWithdrawn = 1 << 20
)

// A Manifest is a recorder's word on what a recording holds, and in which order. Each segment's proof speaks for its bytes.
type Manifest struct {
	ID      string
	Channel string
	// Ready says that the recording has ended. Until then, later manifests add entries to this one's.
	Ready   bool
	Entries uint32
	// Pages has the hash of each Page's encoding.
	Pages []Hash
	// EndsMs has, for each page, the sum of the durations of all entries up to its end.
	EndsMs []uint64
	// Withdrawn may grow even after the recording is ready. The pages never change.
	Withdrawn []Withdrawn
	Recorder  Certificate
	Signed
}

// Tag implements Statement.
func (*Manifest) Tag() string { return "tombola/manifest/1" }

// Fields implements canon.Value.
func (m *Manifest) Fields(c *canon.Codec) {
	version := m.version()
	canon.U8(c, &version)
	c.String(&m.ID)
	c.String(&m.Channel)
	c.Bool(&m.Ready)
	canon.U32(c, &m.Entries)
	canon.List(c, &m.Pages, maxPages)
	if c.Decoding() {
		m.EndsMs = make([]uint64, len(m.Pages))
	}
	for i := range m.Pages {
		canon.U64(c, &m.EndsMs[i])
	}
	if version == 2 {
		canon.List(c, &m.Withdrawn, maxWithdrawn)
	}
	c.Require(version == m.version())
	m.Recorder.Fields(c)
	c.Fixed(m.Signature[:])
}

// version is 2 only for a manifest that needs it.
func (m *Manifest) version() uint8 {
	if len(m.Withdrawn) > 0 {
		return 2
	}
	return 1
}

// Withdrawn names one entry's rendition that was found wrong after it was listed. It is no longer part of the recording.
type Withdrawn struct {
	Entry     uint32
	Rendition RenditionName
}

// Fields implements canon.Value.
func (w *Withdrawn) Fields(c *canon.Codec) {
	canon.U32(c, &w.Entry)
	w.Rendition.Fields(c)
}

// IsWithdrawn reports whether the manifest takes a rendition out of the entry with this number.
func (m *Manifest) IsWithdrawn(entry int, rendition RenditionName) bool {
	return slices.Contains(m.Withdrawn, Withdrawn{uint32(entry), rendition})
}

// ParseManifest reads a manifest, and checks no signature.
func ParseManifest(data []byte) (*Manifest, error) {
	var m Manifest
	if err := canon.Unmarshal(data, &m); err != nil {
		return nil, fmt.Errorf("not a manifest of version 1 or 2: %w", err)
	}
	if want := (int(m.Entries) + PageEntries - 1) / PageEntries; len(m.Pages) != want {
		return nil, fmt.Errorf("a manifest of %d entries has %d pages, not %d", m.Entries, len(m.Pages), want)
	}
	return &m, nil
}

// Verify checks that a recorder of this network signed the manifest.
func (m *Manifest) Verify(network Key) error {
	return verifyRecorder(network, &m.Recorder, "manifest", m)
}

func verifyRecorder(network Key, recorder *Certificate, what string, signed Statement) error {
	if recorder.Role != RoleRecorder || !network.Signs(network, recorder) {
		return errors.New("the recorder is not certified by this network's key")
	}
	if !recorder.Key.Signs(network, signed) {
		return fmt.Errorf("the %s is not signed by its recorder", what)
	}
	return nil
}

// CheckPage reads the page with this index, and checks that it is the one that the manifest names.
// It leaves out withdrawn renditions, and an entry that has no other becomes a gap.
func (m *Manifest) CheckPage(index int, data []byte) (Page, error) {
	if index < 0 || index >= len(m.Pages) || Sum(data) != m.Pages[index] {
		return nil, fmt.Errorf("page %d is not the one that the recorder signed", index)
	}
	var page Page
	if err := canon.Unmarshal(data, &page); err != nil {
		return nil, fmt.Errorf("page %d: %w", index, err)
	}
	if want := min(PageEntries, int(m.Entries)-index*PageEntries); len(page) != want {
		return nil, fmt.Errorf("page %d has %d entries, not %d", index, len(page), want)
	}
	var end uint64
	if index > 0 {
		end = m.EndsMs[index-1]
	}
	for i := range page {
		e := &page[i]
		end += uint64(e.DurationMs)
		e.Renditions = slices.DeleteFunc(e.Renditions, func(name RenditionName) bool { return m.IsWithdrawn(index*PageEntries+i, name) })
		if e.Gap == 0 && len(e.Renditions) == 0 {
			e.Gap = GapListed
		}
	}
	if end != m.EndsMs[index] {
		return nil, fmt.Errorf("page %d ends at %d ms, not %d", index, end, m.EndsMs[index])
	}
	return page, nil
}

// A Page is consecutive entries of a recording.
type Page []PageEntry

// Fields implements canon.Value.
func (p *Page) Fields(c *canon.Codec) { canon.List(c, (*[]PageEntry)(p), PageEntries) }

// A GapKind says why an entry of a recording has nothing to play. It is 0 for one that has.
type GapKind uint8

const (
	// GapListed was a gap in the live playlist too, or was withdrawn from it.
	GapListed GapKind = iota + 1
	// GapLost may have been listed, and did not reach the recording.
	GapLost
)

// A PageEntry is one position of a recording.
type PageEntry struct {
	Position Position
	// Time is its date, in Unix ms.
	Time          uint64
	DurationMs    uint32
	Discontinuity bool
	Gap           GapKind
	// Proof is the hash of the segment's proof, and Renditions names those that were recorded. A gap has neither.
	Proof      Hash
	Renditions []RenditionName
}

// Fields implements canon.Value.
func (e *PageEntry) Fields(c *canon.Codec) {
	canon.U64(c, &e.Position)
	canon.U64(c, &e.Time)
	canon.U32(c, &e.DurationMs)
	c.Bool(&e.Discontinuity)
	canon.U8(c, &e.Gap)
	e.Proof.Fields(c)
	canon.List(c, &e.Renditions, 2*MaxRenditions)
}

// A RenditionName is one such as "720p".
type RenditionName string

// Fields implements canon.Value.
func (n *RenditionName) Fields(c *canon.Codec) { c.String((*string)(n)) }
