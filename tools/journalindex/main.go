// Journalindex writes the index in journal/README.md from the entries' titles. Run it with `make journal`.
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"regexp"
	"strings"
)

// marker separates the page's introduction, which is kept, from the index.
const marker = "<!-- `make journal` writes the rest of this page. -->\n"

// An entry begins with its title. If a later entry replaced it, its first paragraph says so.
var entryStart = regexp.MustCompile(`\A# (.+)\n+(Replaced (?:in part )?by )?`)

func main() {
	page, err := render(os.DirFS("journal"))
	if err == nil {
		err = os.WriteFile("journal/README.md", []byte(page), 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// render returns the journal's README with a fresh index.
func render(journal fs.FS) (string, error) {
	old, err := fs.ReadFile(journal, "README.md")
	if err != nil {
		return "", err
	}
	introduction, _, _ := strings.Cut(string(old), marker)
	var page strings.Builder
	page.WriteString(introduction + marker)
	for _, kind := range []string{"decisions", "bugs"} {
		fmt.Fprintf(&page, "\n## %s\n", heading(kind))
		if err := fs.WalkDir(journal, kind, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil || name == kind:
				return err
			case entry.IsDir():
				fmt.Fprintf(&page, "\n### %s\n\n", heading(entry.Name()))
			case path.Ext(name) == ".md":
				line, err := indexLine(journal, name)
				page.WriteString(line)
				return err
			}
			return nil
		}); err != nil {
			return "", err
		}
	}
	return page.String(), nil
}

func heading(folder string) string {
	return strings.ToUpper(folder[:1]) + strings.ReplaceAll(folder[1:], "-", " ")
}

func indexLine(journal fs.FS, name string) (string, error) {
	if strings.Count(name, "/") != 2 {
		return "", fmt.Errorf("journal/%s belongs in the folder of an area, such as decisions/ledger/", name)
	}
	text, err := fs.ReadFile(journal, name)
	if err != nil {
		return "", err
	}
	start := entryStart.FindStringSubmatch(string(text))
	if start == nil {
		return "", fmt.Errorf("journal/%s must begin with a title, as in \"# Title\"", name)
	}
	line := fmt.Sprintf("- [%s](%s)", start[1], name)
	if start[2] != "" {
		line += fmt.Sprintf(" *(%s)*", strings.ToLower(strings.TrimSuffix(start[2], " by ")))
	}
	return line + "\n", nil
}
