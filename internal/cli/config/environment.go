package config

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

const prefix = "TOMBOLA"

// serviceLink matches what Kubernetes tells every pod of a service. One named tombola-gateway gives TOMBOLA_GATEWAY_SERVICE_HOST.
var serviceLink = regexp.MustCompile(`^\w+_(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=|PORT=(tcp|udp|sctp)://)`)

// override applies TOMBOLA_<SECTION>_<KEY>. A variable that names a section but none of its keys is an error.
func override(file reflect.Value, environment []string) error {
	settings := map[string]reflect.Value{}
	flatten(file, prefix, settings)
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		field, ok := settings[name]
		switch {
		case !ok && serviceLink.MatchString(variable):
		case !ok:
			for section := range fields(file) {
				if strings.HasPrefix(name, prefix+"_"+strings.ToUpper(section)+"_") {
					return fmt.Errorf("environment: %s names no key of the section %q", name, section)
				}
			}
		case field.Kind() == reflect.String:
			field.SetString(value)
		default:
			var document yaml.Node
			if err := yaml.Load([]byte(value), &document); err != nil || len(document.Content) == 0 {
				return fmt.Errorf("environment: %s: want %s, not %q", name, describe(field), value)
			}
			if err := set(document.Content[0], field); err != nil {
				return fmt.Errorf("environment: %s: %w", name, err)
			}
		}
	}
	return nil
}

func flatten(v reflect.Value, name string, into map[string]reflect.Value) {
	if v.Kind() != reflect.Struct {
		into[name] = v
		return
	}
	for key, field := range fields(v) {
		flatten(field, name+"_"+strings.ToUpper(key), into)
	}
}
