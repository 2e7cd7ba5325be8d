package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/admin/status"
)

const pageRows = 25

type query struct {
	// search is part of a name, or a whole one in double quotes.
	search string
	// in is the one column to search, as a link from another table asks. Empty is all.
	in string
	// sort is a column, with "-" before it for descending. Empty keeps the summary's order: trouble first.
	sort string
	page int
}

type page struct {
	Rows any `json:"rows"`
	// Page counts from 1, and is the nearest to the query's that exists.
	Page    int `json:"page"`
	Pages   int `json:"pages"`
	Matches int `json:"matches"`
	// Sort is the query's, or empty if that names no column. A link may be mistyped, or from another release.
	Sort string `json:"sort"`
}

type table interface {
	page(*status.Summary, query) page
	count(*status.Summary) (rows, troubled int)
}

// A list is a table of one of the summary's slices.
type list[T any] struct {
	rows func(*status.Summary) []T
	// names are what a search looks at, by column.
	names    names[T]
	troubled func(T) bool
	columns  columns[T]
}

type names[T any] map[string]func(T) string

type columns[T any] map[string]func(a, b T) int

func by[T any, K cmp.Ordered](key func(T) K) func(a, b T) int {
	return func(a, b T) int { return cmp.Compare(key(a), key(b)) }
}

func (l list[T]) count(s *status.Summary) (rows, troubled int) {
	for _, row := range l.rows(s) {
		if l.troubled != nil && l.troubled(row) {
			troubled++
		}
	}
	return len(l.rows(s)), troubled
}

func (l list[T]) page(s *status.Summary, q query) page {
	rows, matches := []T{}, matcher(q.search)
	for _, row := range l.rows(s) {
		for column, name := range l.names {
			if (q.in == "" || q.in == column) && matches(name(row)) {
				rows = append(rows, row)
				break
			}
		}
	}
	column, descending := strings.CutPrefix(q.sort, "-")
	if compare := l.columns[column]; compare == nil {
		q.sort = ""
	} else {
		slices.SortStableFunc(rows, func(a, b T) int {
			if descending {
				return compare(b, a)
			}
			return compare(a, b)
		})
	}
	pages := max(1, (len(rows)+pageRows-1)/pageRows)
	number := min(max(q.page, 1), pages)
	return page{rows[(number-1)*pageRows : min(number*pageRows, len(rows))], number, pages, len(rows), q.sort}
}

// matcher relies on names being lower-case.
func matcher(search string) func(name string) bool {
	search = strings.ToLower(strings.TrimSpace(search))
	text := strings.Trim(search, `"`)
	if search == `"`+text+`"` && text != "" {
		return func(name string) bool { return name == text }
	}
	return func(name string) bool { return strings.Contains(name, text) }
}
