package delay

import "sync"

// negligibleMass is the mass below which a bin is left out of a convolution.
const negligibleMass = 1e-9

// binRange holds the bins from start to before end, whose centers, added to that of some other bin, all lie
// between the centers of target and the next bin.
type binRange struct{ start, end, target uint8 }

// sumRanges holds, for each bin, the ranges of the bins whose centers are nearer to zero: at index 0 without
// those that are equally near, and at index 1 with them.
var sumRanges = sync.OnceValue(func() *[2][binCount][]binRange {
	var result [2][binCount][]binRange
	for tieCount := range result {
		for bin, center := range binCenters {
			var ranges []binRange
			for other, addend := range binCenters {
				if max(addend, -addend) >= max(center, -center)+Ticks(tieCount) {
					continue
				}
				if target, _ := locateBin(center + addend); len(ranges) == 0 || int(ranges[len(ranges)-1].target) != target {
					ranges = append(ranges, binRange{start: uint8(other), target: uint8(target)})
				}
				ranges[len(ranges)-1].end = uint8(other + 1)
			}
			result[tieCount][bin] = ranges
		}
	}
	return &result
})

// convolve returns the distribution of the sum of two independent delays.
func convolve(a, b *Distribution) *Distribution {
	result := new(Distribution)
	result.addSums(a, b, &sumRanges()[0])
	result.addSums(b, a, &sumRanges()[1])
	return result
}

// addSums adds the part of a convolution in which the delay from larger has the larger magnitude. addAt is linear
// within a range, so that the range's total mass and moment stand for all its bins.
func (d *Distribution) addSums(larger, smaller *Distribution, ranges *[binCount][]binRange) {
	var masses, moments [binCount + 1]float64 // prefix sums
	for bin, mass := range smaller {
		masses[bin+1] = masses[bin] + float64(mass)
		moments[bin+1] = moments[bin] + float64(float64(mass)*float64(binCenters[bin]))
	}
	for bin, weight := range larger {
		if weight < negligibleMass {
			continue
		}
		for _, next := range ranges[bin] {
			mass := masses[next.end] - masses[next.start]
			if mass == 0 {
				continue
			}
			moment := moments[next.end] - moments[next.start] + float64(mass*float64(binCenters[bin]-binCenters[next.target]))
			upper := min(max(float64(moment*float64(inverseSpacing[next.target])), 0), mass)
			d[next.target] += float32(weight * float32(mass-upper))
			d[next.target+1] += float32(weight * float32(upper))
		}
	}
}
