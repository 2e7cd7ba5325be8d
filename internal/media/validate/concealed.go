package validate

import (
	"bytes"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// ConcealedStamp ends a rendition of a damaged source. A decoder may fill what is missing with whatever its
// buffers held, so honest workers can differ on such a source, and a referee whose own output has it convicts nobody.
var ConcealedStamp = proof.Hash([]byte("the source's damage is concealed"))

var concealedPacket = mpegts.Stamp(nil, ConcealedStamp)

// Concealed reports whether a rendition that has passed Check ends with that stamp's packet. The stamp alone could be the source's audio.
func Concealed(output []byte) bool { return bytes.HasSuffix(output, concealedPacket) }
