package config

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// fields returns the settable parts of a struct by their YAML keys.
func fields(v reflect.Value) map[string]reflect.Value {
	found := map[string]reflect.Value{}
	for i := range v.NumField() {
		if key, _, _ := strings.Cut(v.Type().Field(i).Tag.Get("yaml"), ","); key != "" && key != "-" {
			found[key] = v.Field(i)
		}
	}
	return found
}

// decode sets what the node names and leaves the rest. It walks the sections
// itself so that an error can give the whole key and what would be right.
func decode(node *yaml.Node, into reflect.Value, path string) error {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if into.Kind() != reflect.Struct {
		if err := set(node, into); err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, path, err)
		}
		return nil
	}
	if node.ShortTag() == "!!null" {
		// A copy that was cut short ends like this, and so does a section whose keys have lost their indent.
		return fmt.Errorf("line %d: %s: has no keys; write them below it, indented, or remove the line for the defaults", node.Line, path)
	}
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: want lines of \"key: value\", not %q", node.Line, node.Value)
	}
	known, seen := fields(into), map[string]bool{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0].Value
		name := strings.TrimPrefix(path+"."+key, ".")
		field, ok := known[key]
		switch {
		case !ok:
			return fmt.Errorf("line %d: unknown key %q; the keys here are %s", pair[0].Line, name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		case seen[key]:
			return fmt.Errorf("line %d: %s is set twice; remove one", pair[0].Line, name)
		}
		seen[key] = true
		if err := decode(pair[1], field, name); err != nil {
			return err
		}
	}
	return nil
}

func set(node *yaml.Node, into reflect.Value) error {
	if node.ShortTag() == "!!null" {
		// It could mean either the default or none, and for an address those differ.
		return errors.New(`has no value; remove the line for the default, or write "" for none`)
	}
	var err error
	switch {
	case into.Type() == reflect.TypeFor[time.Duration]():
		var d time.Duration
		d, err = time.ParseDuration(node.Value)
		into.SetInt(int64(d))
	case into.CanInt():
		// YAML would round 2.5 down, read 010 as eight, and refuse "8".
		var n int64
		n, err = strconv.ParseInt(node.Value, 10, into.Type().Bits())
		into.SetInt(n)
	default:
		err = node.Decode(into.Addr().Interface())
	}
	if err != nil {
		return fmt.Errorf("want %s, not %q", describe(into), node.Value)
	}
	return nil
}

func describe(v reflect.Value) string {
	switch {
	case v.Type() == reflect.TypeFor[time.Duration]():
		return "a duration such as 30s or 250ms"
	case v.CanInt(), v.CanUint():
		return "a whole number in plain digits"
	case v.CanFloat():
		return "a number such as 0.5"
	case v.Kind() == reflect.Bool, v.Type() == reflect.TypeFor[*bool]():
		return "true or false"
	case v.Kind() == reflect.Slice:
		return "a list such as [a, b]"
	default:
		return "text"
	}
}

// strays are what editors and web pages leave in a file, which the parser's errors do not name.
var strays = map[*regexp.Regexp]string{
	regexp.MustCompile(`^ *\t`):          "is indented with a tab; use spaces",
	regexp.MustCompile(`^[^#"']*\x{a0}`): "has a no-break space; type a plain one",
	regexp.MustCompile("^\ufeff?```"):    "is a Markdown fence; remove it",
}

func explain(text []byte, err error) error {
	for i, line := range strings.Split(string(text), "\n") {
		for pattern, fault := range strays {
			if pattern.MatchString(line) {
				return fmt.Errorf("line %d %s (%w)", i+1, fault, err)
			}
		}
	}
	return err
}

// Decode reads one YAML document into the struct that into points to. An unknown key is an error.
func Decode(text []byte, into any) error {
	var documents []yaml.Node
	if err := yaml.Load(text, &documents, yaml.WithAllDocuments()); err != nil {
		return explain(text, err)
	}
	documents = slices.DeleteFunc(documents, func(d yaml.Node) bool {
		return len(d.Content) == 0 || d.Content[0].ShortTag() == "!!null"
	})
	switch len(documents) {
	case 0:
		return nil
	case 1:
		return decode(documents[0].Content[0], reflect.ValueOf(into).Elem(), "")
	default:
		return fmt.Errorf("line %d: a second document; remove the \"---\" before it", documents[1].Line)
	}
}
