// Package timeline defines time ranges, the tile grid and missing coverage.
// Times are Unix nanoseconds on the raw clock of one host.
package timeline

import (
	"math"
	"time"
)

// MaxTime, the start of the year 2262, bounds every time that enters from a request, an upload or a file. The 100 days
// that remain to the end of int64 hold every margin and grid that is added to such a time.
const MaxTime = 9_214_646_400 * int64(time.Second)

// IsSupported reports whether t lies between -MaxTime, in the year 1678, and MaxTime.
func IsSupported(t time.Time) bool {
	return !t.Before(time.Unix(0, -MaxTime)) && !t.After(time.Unix(0, MaxTime))
}

// Range is the half-open interval [Start, End).
type Range struct{ Start, End int64 }

// Contains reports whether t lies in r.
func (r Range) Contains(t int64) bool { return r.Start <= t && t < r.End }

// IsEmpty reports whether r contains no instant.
func (r Range) IsEmpty() bool { return r.End <= r.Start }

// Intersect returns the common part of r and other, which may be empty.
func (r Range) Intersect(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

// Hull returns the smallest range that contains r and other.
func (r Range) Hull(other Range) Range {
	switch {
	case r.IsEmpty():
		return other
	case other.IsEmpty():
		return r
	}
	return Range{min(r.Start, other.Start), max(r.End, other.End)}
}

// Overlaps reports whether r and other share an instant.
func (r Range) Overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }

// Widen returns r extended by margin at both ends. An open end stays open.
func (r Range) Widen(margin int64) Range {
	if margin > 0 {
		r = Range{max(r.Start, math.MinInt64+margin), min(r.End, math.MaxInt64-margin)}
	}
	return Range{r.Start - margin, r.End + margin}
}

// TileLength is the length of a tile in nanoseconds.
const TileLength = int64(250 * time.Millisecond)

// Tile is an index into the fixed grid on which all derived data is computed.
type Tile int64

// TileAt returns the tile that contains t.
func TileAt(t int64) Tile {
	if t < 0 {
		t -= TileLength - 1
	}
	return Tile(t / TileLength)
}

// CountTiles returns the least number of tiles whose total length is at least duration.
func CountTiles(duration int64) int { return int((duration + TileLength - 1) / TileLength) }

// Range returns the interval that t covers.
func (t Tile) Range() Range { return Range{int64(t) * TileLength, int64(t+1) * TileLength} }
