package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// The library takes a null for an absent field. Of a field that is given twice, it can validate one value and use the other.
// Either would make a token for every account, or a public channel, by mistake.

// checkFields refuses both. It leaves the body to be read.
func (s *Server) checkFields(ctx huma.Context) error {
	described := ctx.Operation().RequestBody
	r, _ := humago.Unwrap(ctx)
	if described == nil {
		return refuseBody(r.Body)
	}
	if described.Content["application/json"] == nil {
		return nil // It is a file.
	}
	var read bytes.Buffer
	var body any
	err := json.NewDecoder(io.TeeReader(io.LimitReader(r.Body, maxBodyBytes), &read)).Decode(&body)
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(read.Bytes()), r.Body))
	if err != nil {
		return nil //nolint:nilerr // The library says what is wrong with it.
	}
	if name := repeatedField(json.NewDecoder(&read)); name != "" {
		return huma.Error422UnprocessableEntity(fmt.Sprintf("%.80q is given twice; give it once", name))
	}
	if name := s.nullIn(body, described.Content["application/json"].Schema); name != "" {
		return huma.Error422UnprocessableEntity(fmt.Sprintf("%.80q is null; give it a value, or leave it out", name))
	}
	return nil
}

// refuseBody is for a call that takes none. The library would not read it, so a caller would think that its fields had their effect.
// Many clients send an empty object, or null, in place of nothing.
func refuseBody(body io.Reader) error {
	text, err := io.ReadAll(io.LimitReader(body, maxBodyBytes))
	var fields map[string]any
	if err == nil && len(bytes.TrimSpace(text)) > 0 {
		err = json.Unmarshal(text, &fields)
	}
	if err != nil {
		return huma.Error422UnprocessableEntity("this call takes no body")
	}
	var unexpected []error
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		unexpected = append(unexpected, &huma.ErrorDetail{Message: "unexpected property", Location: "body." + name})
	}
	if len(unexpected) == 0 {
		return nil
	}
	return huma.Error422UnprocessableEntity("this call takes no body", unexpected...)
}

// repeatedField reads one well-formed value, and returns a name that one of its objects has twice, in any letter case.
func repeatedField(body *json.Decoder) string {
	opening, _ := body.Token()
	if opening != json.Delim('{') && opening != json.Delim('[') {
		return ""
	}
	seen := map[string]bool{}
	for body.More() {
		if opening == json.Delim('{') {
			key, _ := body.Token()
			name, _ := key.(string)
			folded := strings.ToLower(strings.ToUpper(name))
			if seen[folded] {
				return name
			}
			seen[folded] = true
		}
		if name := repeatedField(body); name != "" {
			return name
		}
	}
	_, _ = body.Token()
	return ""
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
