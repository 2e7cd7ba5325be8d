package restreamer

import (
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
)

// A key is used for keyLife packets, and the next is announced keyNotice packets before its turn.
const keyLife, keyNotice = 1 << 24, 1 << 12

// srtKeys encrypts a link's packets, with two keys in turn. The library's calls fail only for a key of no known size or kind.
type srtKeys struct {
	crypto.Crypto
	passphrase string
	current    packet.PacketEncryption
	used       int
}

// newSRTKeys takes the size that a receiver advertises, in units of 8 bytes.
func newSRTKeys(passphrase string, advertised uint16) *srtKeys {
	cipher, _ := crypto.New(8 * min(max(int(advertised), 2), 4))
	return &srtKeys{Crypto: cipher, passphrase: passphrase, current: packet.EvenKeyEncrypted}
}

func (k *srtKeys) wrapped(which packet.PacketEncryption) *packet.CIFKeyMaterialExtension {
	material := new(packet.CIFKeyMaterialExtension)
	_ = k.MarshalKM(material, k.passphrase, which)
	return material
}

// encrypt returns the key that it has used, and sometimes a message that announces the next.
func (k *srtKeys) encrypt(payload []byte, sequence uint32) (key packet.PacketEncryption, announcement []byte) {
	switch k.used++; k.used {
	case keyLife - keyNotice:
		_ = k.GenerateSEK(k.current.Opposite())
		announcement = encode(k.wrapped(packet.EvenAndOddKey))
	case keyLife:
		k.current, k.used = k.current.Opposite(), 0
	}
	_ = k.EncryptOrDecryptPayload(payload, k.current, sequence)
	return k.current, announcement
}
