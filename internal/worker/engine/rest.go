package engine

import (
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// Expect is the package's Expect for the source that was outlined. It reads only what Extend has not, so call it last, and once.
func (o *Outline) Expect(src *proof.Source, data []byte) (*validate.Expectation, error) {
	a := o.source
	return validate.ExpectRest(&a.scanner, &a.watch, src, data, func(info *mpegts.Info) (validate.Form, error) { return formOf(a.kind, info) })
}
