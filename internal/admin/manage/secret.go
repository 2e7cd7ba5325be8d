package manage

// A Secret is text that a caller sends, and that no log may have. It is read from JSON, and never written.
type Secret string

// MarshalText implements encoding.TextMarshaler.
func (Secret) MarshalText() ([]byte, error) { return []byte("[secret]"), nil }
