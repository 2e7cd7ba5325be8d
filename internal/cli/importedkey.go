package cli

import (
	"io"
	"os"
	"strings"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

// An importedKey is a stream key from another service. "-" reads it from standard input, where other users of the machine cannot see it.
type importedKey manage.Secret

func (k *importedKey) UnmarshalText(text []byte) (err error) {
	if string(text) == "-" {
		text, err = io.ReadAll(io.LimitReader(os.Stdin, 4<<10))
	}
	*k = importedKey(strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")))
	return err
}
