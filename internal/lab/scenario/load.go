package scenario

import (
	"bytes"
	_ "embed"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

//go:embed defaults.yaml
var defaults []byte

const maxExtends = 16

type tree = map[string]any

// Resolve reads a scenario file and all that it extends, applies overrides of the form
// path.to.key=value, and returns the whole as one document for Parse.
func Resolve(path string, overrides []string) ([]byte, error) {
	all, err := extend(path, 0)
	if err != nil {
		return nil, err
	}
	all["name"] = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	for _, override := range overrides {
		key, text, ok := strings.Cut(override, "=")
		var value any
		if !ok || yaml.Unmarshal([]byte(text), &value) != nil {
			return nil, fmt.Errorf("--set %s: want path.to.key=value, with the value in YAML", override)
		}
		for _, part := range slices.Backward(strings.Split(key, ".")) {
			value = tree{part: value}
		}
		merge(all, value.(tree))
	}
	for _, section := range []string{"accounts", "channels", "workers", "faults", "links", "sites", "cpus", "targets"} {
		groups, _ := all[section].(tree)
		base, _ := groups["*"].(tree)
		delete(groups, "*")
		for name, group := range groups {
			if fields, ok := group.(tree); ok {
				groups[name] = merge(merge(tree{}, base), fields)
			} else if group == nil {
				delete(groups, name)
			}
		}
	}
	return yaml.Marshal(all)
}

func extend(path string, depth int) (tree, error) {
	if depth > maxExtends {
		return nil, fmt.Errorf("scenario %s extends itself", path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	var own, base tree
	if err := yaml.Unmarshal(data, &own); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	if parent, ok := own["extends"].(string); ok {
		delete(own, "extends")
		base, err = extend(filepath.Join(filepath.Dir(path), parent), depth+1)
	} else {
		err = yaml.Unmarshal(defaults, &base)
	}
	if err != nil {
		return nil, err
	}
	return merge(base, own), nil
}

// merge lays over on base. Maps are merged key by key, but a distribution of another shape replaces the old one.
func merge(base, over tree) tree {
	for key, value := range over {
		if inner, ok := value.(tree); ok {
			old, ok := base[key].(tree)
			if !ok || old["median"] != nil && inner["min"] != nil || old["min"] != nil && inner["median"] != nil {
				old = tree{}
			}
			value = merge(old, inner)
		}
		base[key] = value
	}
	return base
}

// Parse reads and checks what Resolve returned.
func Parse(data []byte) (*Scenario, error) {
	var s Scenario
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&s); err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	if err := s.check(); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	return &s, nil
}

// names lists groups in a fixed order.
func names[T any](groups map[string]T) []string { return slices.Sorted(maps.Keys(groups)) }

// FileName is the name of the resolved scenario in a run's folder.
const FileName = "scenario.yaml"

// PlanOf returns the plan of what Resolve returned.
func PlanOf(resolved []byte) (*Plan, error) {
	s, err := Parse(resolved)
	if err != nil {
		return nil, err
	}
	return s.Plan()
}

// Saved returns the scenario of the run in dir.
func Saved(dir string) (*Scenario, error) {
	resolved, err := os.ReadFile(filepath.Join(dir, FileName))
	if err != nil {
		return nil, fmt.Errorf("%s is not the folder of a lab run: %w", dir, err)
	}
	return Parse(resolved)
}

// SavedPlan returns the plan of the run in dir.
func SavedPlan(dir string) (*Plan, error) {
	s, err := Saved(dir)
	if err != nil {
		return nil, err
	}
	return s.Plan()
}
