package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
)

// Output holds the flag that chooses between text for people and JSON for scripts.
type Output struct {
	JSON bool `help:"Print JSON."`
}

// A printable is a command's result. Tabs in its text separate columns.
type printable interface{ Print(w io.Writer) }

func (o Output) print(w io.Writer, result printable) error {
	if o.JSON {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	result.Print(table)
	return table.Flush()
}

// lines prints labels and values in turn, and leaves out empty text.
func lines(w io.Writer, pairs ...any) {
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			fmt.Fprintf(w, "%s\t%v\n", pairs[i], pairs[i+1])
		}
	}
}

func (o Output) printOrFail(w io.Writer, result printable, err error) error {
	if err != nil {
		return err
	}
	return o.print(w, result)
}

// Paged holds the flags of a command that lists.
type Paged struct {
	After string `help:"Begin after this name." placeholder:"NAME"`
	Limit uint32 `help:"List at most so many. 0, the default, is all." placeholder:"N"`
}

func printNext(w io.Writer, next string) {
	if next != "" {
		fmt.Fprintf(w, "\nThere are more: add --after %s\n", next)
	}
}
