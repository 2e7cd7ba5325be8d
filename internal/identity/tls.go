package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Peer is the other end of a link. Role and Name are empty unless the network certified them.
type Peer struct {
	Key  proof.Key
	Role proof.Role
	Name string
}

// PeerOf returns who completed a handshake under ServerTLS or ClientTLS, which have checked it.
func PeerOf(state tls.ConnectionState) Peer {
	peer, _, _ := asserted(state)
	return peer
}

// releaseName matches what is safe to show staff. A worker can claim anything.
var releaseName = regexp.MustCompile(`^[\w.+()-]{1,64}$`)

// ReleaseOf returns the release that the other end of a link says it runs, or "" if it does not say.
func ReleaseOf(state tls.ConnectionState) string {
	return releaseName.FindString(strings.Join(state.PeerCertificates[0].Subject.OrganizationalUnit, ""))
}

// NoCommonProtocol is the ALPN name that a server picks last. The handshake then tells each end who the other is, and which release it runs.
const NoCommonProtocol = "tombola-none"

// ServerTLS accepts any Ed25519 key, and refuses a false claim to a role.
func (id *Identity) ServerTLS(network proof.Key, protocols ...string) *tls.Config {
	config := id.tls(network, proof.RoleNone, protocols)
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	return config
}

// ClientTLS talks only to a server that holds the given role.
func (id *Identity) ClientTLS(network proof.Key, server proof.Role, protocols ...string) *tls.Config {
	if len(protocols) > 0 {
		// No server picks the last one. It tells every server the highest version that this build knows.
		protocols = append(slices.Clip(protocols), NoCommonProtocol, version.Name("tombola", version.Newest))
	}
	config := id.tls(network, server, protocols)
	config.InsecureSkipVerify = true // VerifyConnection checks the key; host names and dates play no part.
	return config
}

func (id *Identity) tls(network proof.Key, want proof.Role, protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocols,
		Certificates:                []tls.Certificate{id.x509()},
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, cert, err := asserted(state)
			switch {
			case err != nil:
				return err
			case peer.Key.Weak():
				return errors.New("the peer's key is of small order, so anybody could sign for it")
			case cert != nil && !network.Signs(network, cert):
				return errors.New("the peer belongs to another network; check the network file")
			case want != proof.RoleNone && peer.Role != want:
				return fmt.Errorf("the peer is not a %s of this network", want)
			}
			return nil
		},
	}
}

// x509 wraps the key for TLS. The role's certificate travels as the subject's name.
func (id *Identity) x509() tls.Certificate {
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	template.Subject.OrganizationalUnit = []string{version.Release()}
	if id.Certificate != nil {
		template.Subject.CommonName = base64.StdEncoding.EncodeToString(canon.Marshal(id.Certificate))
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, id.Private().Public(), id.Private())
	if err != nil {
		panic(err) // The template is ours and the key is valid.
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: id.Private()}
}

func asserted(state tls.ConnectionState) (Peer, *proof.Certificate, error) {
	if len(state.PeerCertificates) == 0 {
		return Peer{}, nil, errors.New("the peer showed no key")
	}
	leaf := state.PeerCertificates[0]
	key, ok := leaf.PublicKey.(ed25519.PublicKey)
	if !ok {
		return Peer{}, nil, errors.New("the peer's key is not Ed25519")
	}
	if leaf.Subject.CommonName == "" {
		return Peer{Key: proof.Key(key)}, nil, nil
	}
	var cert proof.Certificate
	raw, err := base64.StdEncoding.DecodeString(leaf.Subject.CommonName)
	if err != nil || canon.Unmarshal(raw, &cert) != nil || cert.Key != proof.Key(key) {
		return Peer{}, nil, errors.New("the peer's certificate is not for its key")
	}
	return Peer{Key: cert.Key, Role: cert.Role, Name: cert.Name}, &cert, nil
}
