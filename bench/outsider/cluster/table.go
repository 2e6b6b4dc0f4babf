package cluster

import (
	"encoding/csv"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
)

// Row is one of a table that the lab has written.
type Row struct{ columns, cells []string }

// Text gives a cell.
func (r Row) Text(column string) string { return r.cells[slices.Index(r.columns, column)] }

// Number gives a cell as a number, or 0 if it is empty.
func (r Row) Number(column string) int64 {
	if r.Text(column) == "" {
		return 0
	}
	number, err := strconv.ParseInt(r.Text(column), 10, 64)
	Must(err)
	return number
}

// Table reads a CSV file whose first line names the columns.
func Table(path string) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		file, err := os.Open(path)
		Must(err)
		defer file.Close()
		lines := csv.NewReader(file)
		columns, err := lines.Read()
		Must(err)
		for cells, err := lines.Read(); err != io.EOF; cells, err = lines.Read() {
			if Must(err); !yield(Row{columns, cells}) {
				return
			}
		}
	}
}
