package proof

import "github.com/tombola-live/tombola/proof/canon"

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
)

func (r Role) String() string {
	names := [...]string{"none", "admin", "ledger", "gateway", "gateway run", "referee", "ingest", "recorder"}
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
	Signed
}

// Tag implements Statement.
func (*Certificate) Tag() string { return "tombola/certificate/1" }

// Fields implements canon.Value.
func (s *Certificate) Fields(c *canon.Codec) {
	canon.U8(c, &s.Role)
	s.Key.Fields(c)
	c.String(&s.Name)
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
