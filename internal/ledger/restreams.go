package ledger

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/proof"
)

// A restream's URL is encrypted before it reaches the log, under the network's secret key, which no folder or backup holds.

const restreamIDBytes = 8

// restreamKey returns the key for one purpose and one channel.
func restreamKey(network *proof.Signer, purpose, channel string) []byte {
	return new(proof.Sum(slices.Concat([]byte("tombola/restream-"+purpose+"/1\x00"), network.Private().Seed(), []byte(channel))))[:]
}

func restreamCipher(network *proof.Signer, channel string) cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(restreamKey(network, "url", channel)) // The key has the right size.
	return aead
}

// sealRestream returns the record to store. Its nonce follows from the URL, so a repeated request is the same command, and names the same restream.
func sealRestream(network *proof.Signer, channel, url string) (*pb.Restream, error) {
	target, err := restream.Parse(url)
	if err != nil {
		return nil, money.Refuse(money.Invalid, "%v", err)
	}
	aead := restreamCipher(network, channel)
	plain, mac := []byte(strings.TrimSpace(url)), hmac.New(sha256.New, restreamKey(network, "nonce", channel))
	mac.Write(plain)
	nonce := mac.Sum(nil)[:aead.NonceSize()]
	return &pb.Restream{Id: hex.EncodeToString(nonce[:restreamIDBytes]), Server: target.Server(), SealedUrl: aead.Seal(nonce, nonce, plain, nil)}, nil
}

// openRestreams gives a copy of a channel's record, which is for a gateway, the URLs of its restreams.
func openRestreams(network *proof.Signer, c *pb.Channel) {
	for _, r := range c.Restreams {
		aead := restreamCipher(network, c.Name)
		// Only another network's record could fail. Gateways then log that its URL cannot be read.
		plain, _ := aead.Open(nil, r.SealedUrl[:aead.NonceSize()], r.SealedUrl[aead.NonceSize():], nil)
		r.Url, r.SealedUrl = string(plain), nil
	}
}

// sealAddedRestream replaces the URL in a request, if it has one.
func (s *service) sealAddedRestream(r *pb.UpdateChannelRequest) (err error) {
	if r.AddRestream != nil {
		r.AddRestream, err = sealRestream(s.secret, r.Name, r.AddRestream.Url)
	}
	return err
}

// withRestreamLast returns a copy of a channel's record, in which a caller finds the restream that it has asked for.
func withRestreamLast(c *pb.Channel, added *pb.Restream) *pb.Channel {
	c = proto.CloneOf(c)
	c.Restreams = append(slices.DeleteFunc(c.Restreams, func(r *pb.Restream) bool { return r.Id == added.Id }), added)
	return c
}
