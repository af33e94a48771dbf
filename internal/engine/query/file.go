package query

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/trace"
)

// MaxQueryCount limits the queries of one file. A line is limited to bufio.MaxScanTokenSize.
const MaxQueryCount = 1_000_000

// ReadQueries reads a file with one query in JSON on each line, and skips blank lines. It also returns the
// line number of each query.
func ReadQueries(path string, times timespec.Parser) (queries []trace.Query, lineNumbers []int, err error) {
	file, err := input.OpenText(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if len(queries) == MaxQueryCount {
			return nil, nil, input.Errorf("%s:%d: the file exceeds the limit of %d queries", path, lineNumber,
				MaxQueryCount)
		}
		query, err := parseQuery(lines.Bytes(), times)
		if err != nil {
			return nil, nil, input.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		queries = append(queries, query)
		lineNumbers = append(lineNumbers, lineNumber)
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, nil, input.Errorf("%s:%d: the line exceeds the limit of %d bytes", path, lineNumber,
			bufio.MaxScanTokenSize)
	} else if err != nil {
		return nil, nil, input.Errorf("%s:%d: %w", path, lineNumber, err)
	}
	if len(queries) == 0 {
		return nil, nil, input.Errorf("%s: the file holds no query; expected one JSON object on each line", path)
	}
	return queries, lineNumbers, nil
}

// parseQuery decodes one line. Its times may have any spelling that the time flags accept.
func parseQuery(line []byte, times timespec.Parser) (query trace.Query, err error) {
	parsed := struct {
		*trace.Query
		Start any `json:"start"`
		End   any `json:"end"`
	}{Query: &query}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(&parsed); err != nil {
		return query, fmt.Errorf("not a query: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return query, errors.New("text follows the query; expected one JSON object on each line")
	}
	if (parsed.Start == nil) != (parsed.End == nil) {
		return query, errors.New("a query needs start and end, or a trace id")
	} else if parsed.Start != nil { // each is a string or a number
		start, err := times.ParseTime(fmt.Sprint(parsed.Start))
		if err != nil {
			return query, fmt.Errorf("start: %w", err)
		}
		end, err := times.ParseEnd(fmt.Sprint(parsed.End), start)
		if err != nil {
			return query, fmt.Errorf("end: %w", err)
		}
		query.Start, query.End = trace.Time(start.UnixNano()), trace.Time(end.UnixNano())
	}
	return query, query.Validate()
}
