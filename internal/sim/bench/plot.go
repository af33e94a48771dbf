package bench

import (
	"bytes"
	"fmt"
	"math"

	"kilntrace/internal/sim/score"
)

const (
	plotSize   = 420.0
	plotMargin = 70.0
	// Both axes are logarithmic in the share wrong, from 1 down to 10^-plotDecades.
	plotDecades = 5
	// minPlottedCount is the number of claims below which a bin says too little to be drawn.
	minPlottedCount = 20
)

// locatePoint returns the coordinates of a stated confidence and a share that is right.
func locatePoint(stated, right float64) (x, y float64) {
	scale := func(share float64) float64 { return plotSize * min(1, -math.Log10(max(0, 1-share))/plotDecades) }
	return plotMargin + scale(stated), plotMargin/2 + plotSize - scale(right)
}

// PlotCalibration returns an SVG reliability diagram of the causes, the steps and the traces of report.
func PlotCalibration(report *score.Report) []byte {
	svg := &bytes.Buffer{}
	left, bottom := locatePoint(0, 0)
	right, top := locatePoint(1, 1)
	drawLine := func(x1, y1, x2, y2 float64, color string) {
		fmt.Fprintf(svg, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, color)
	}
	fmt.Fprintf(svg,
		`<svg xmlns="http://www.w3.org/2000/svg" width="%[1]g" height="%[1]g" font-family="sans-serif" font-size="12" text-anchor="middle">
<title>Stated confidence against the share that is right</title><rect width="100%%" height="100%%" fill="white"/>
`, plotSize+1.5*plotMargin)
	for decade := range plotDecades + 1 {
		share := 1 - math.Pow10(-decade)
		x, y := locatePoint(share, share)
		drawLine(x, top, x, bottom, "#ddd")
		drawLine(left, y, right, y, "#ddd")
		drawText(svg, x, bottom+18, "", fmt.Sprintf("%.*f", decade, share))
		drawText(svg, left-6, y+4, `text-anchor="end"`, fmt.Sprintf("%.*f", decade, share))
	}
	drawLine(left, bottom, right, top, "#777")
	drawText(svg, (left+right)/2, bottom+42, "", "stated confidence (below the diagonal: overconfident)")
	drawText(svg, -(top+bottom)/2, 16, `transform="rotate(-90)"`, "share that is right")
	drawSeries(svg, "steps", "#0072b2", top+24, &report.StepCalibration)
	drawSeries(svg, "traces", "#d55e00", top+44, &report.TraceCalibration)
	drawSeries(svg, "causes", "#009e73", top+64, &report.CauseCalibration)
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

func drawText(svg *bytes.Buffer, x, y float64, attributes, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, text)
}

func drawSeries(svg *bytes.Buffer, name, color string, legendY float64, calibration *score.Calibration) {
	points := ""
	for _, bin := range calibration {
		if bin.Right.Total >= minPlottedCount {
			// A bin without errors has no position on the axis, and is drawn as if it had half an error.
			x, y := locatePoint(bin.MeanConfidence(), min(bin.Right.Share(), 1-0.5/float64(bin.Right.Total)))
			points += fmt.Sprintf("%.1f,%.1f ", x, y)
			fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="4" fill="%s"><title>%s: stated %.5f, right %v</title></circle>`+"\n",
				x, y, color, name, bin.MeanConfidence(), bin.Right)
		}
	}
	fmt.Fprintf(svg, `<polyline points="%s" fill="none" stroke="%s"/>`+"\n", points, color)
	drawText(svg, plotMargin+42, legendY, `font-weight="bold" fill="`+color+`"`, "● "+name)
}
