package proof

import (
	"strings"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// A Role is what the network's key vouches for in a Certificate.
type Role uint8

// Broadcasters, operators and workers have no role: the ledger knows them by key.
const (
	RoleNone Role = iota
	RoleAdmin
	RoleLedger
	RoleGateway
	// RoleRun is the key that a gateway makes at each start, for tickets, seals and delegated sources.
	RoleRun
	RoleReferee
	RoleIngest
	RoleRecorder
	// RoleCell is a node of a cell that has its own.
	RoleCell
)

func (r Role) String() string {
	names := [...]string{"none", "admin", "ledger", "gateway", "gateway run", "referee", "ingest", "recorder", "cell"}
	if int(r) >= len(names) {
		return "unknown"
	}
	return names[r]
}

// A Certificate gives a key a role and a name. The network signs it.
type Certificate struct {
	Role Role
	Key  Key
	Name string
	// Expires is when it stops vouching for live video, in Unix seconds, or 0 for never. Only the role RoleRun has one.
	Expires int64
	Signed
}

// CertificateLife is how long a gateway's certificate lasts. It outlasts any outage of the ledger, and a viewer's clock that is days ahead.
const CertificateLife = 7 * 24 * time.Hour

// The expiry is written after the name, which has no spaces. So a verifier that knows of no expiry still takes the certificate,
// and the network never has to issue a second one without it.
const expiryPrefix = " until "

func (s *Certificate) expiry() string { return time.Unix(s.Expires, 0).UTC().Format(time.RFC3339) }

func (s *Certificate) label() string {
	if s.Expires == 0 {
		return s.Name
	}
	return s.Name + expiryPrefix + s.expiry()
}

func (s *Certificate) setLabel(label string) {
	if name, date, found := strings.Cut(label, expiryPrefix); found {
		expires, _ := time.Parse(time.RFC3339, date)
		if s.Name, s.Expires = name, expires.Unix(); s.label() == label {
			return
		}
	}
	s.Name, s.Expires = label, 0
}

// Tag implements Statement.
func (*Certificate) Tag() string { return "tombola/certificate/1" }

// Fields implements canon.Value.
func (s *Certificate) Fields(c *canon.Codec) {
	canon.U8(c, &s.Role)
	s.Key.Fields(c)
	label := s.label()
	if c.String(&label); c.Decoding() {
		s.setLabel(label)
	}
	c.Fixed(s.Signature[:])
}

// A Channel says whose key speaks for a channel. The network signs it.
type Channel struct {
	Name        string
	Broadcaster Key
	Signed
}

// Tag implements Statement.
func (*Channel) Tag() string { return "tombola/channel/1" }

// Fields implements canon.Value.
func (s *Channel) Fields(c *canon.Codec) {
	c.String(&s.Name)
	s.Broadcaster.Fields(c)
	c.Fixed(s.Signature[:])
}

// A Delegation lets the network's gateways cut and sign a channel's sources. The broadcaster signs it.
type Delegation struct {
	Channel string
	Signed
}

// Tag implements Statement.
func (*Delegation) Tag() string { return "tombola/delegation/1" }

// Fields implements canon.Value.
func (s *Delegation) Fields(c *canon.Codec) {
	c.String(&s.Channel)
	c.Fixed(s.Signature[:])
}
