package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// The library takes a null for an absent field. A backend's unset variable would then make a token for every account, or a public channel.

// nullField names a field of a request's body that is null though its schema forbids that, if there is one. It leaves the body to be read.
func (s *Server) nullField(ctx huma.Context) string {
	described := ctx.Operation().RequestBody
	if described == nil {
		return ""
	}
	r, _ := humago.Unwrap(ctx)
	var read bytes.Buffer
	var body any
	_ = json.NewDecoder(io.TeeReader(io.LimitReader(r.Body, maxBodyBytes), &read)).Decode(&body) // The library says what is wrong with it.
	r.Body = io.NopCloser(io.MultiReader(&read, r.Body))
	return s.nullIn(body, described.Content["application/json"].Schema)
}

func (s *Server) nullIn(value any, schema *huma.Schema) string {
	fields, _ := value.(map[string]any)
	if schema.Ref != "" {
		schema = s.api.OpenAPI().Components.Schemas.SchemaFromRef(schema.Ref)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		field := cmp.Or(schema.Properties[name], &huma.Schema{})
		if fields[name] == nil && !field.Nullable {
			return name
		}
		if inner := s.nullIn(fields[name], field); inner != "" {
			return name + "." + inner
		}
	}
	return ""
}
