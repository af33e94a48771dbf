package kilnsim

import (
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

var smallWorkload = []string{"--hosts", "6", "--host-rate", "1000", "--duration", "4s", "--queries", "10"}

func TestBench(t *testing.T) {
	output := runKilnsim(t, append([]string{"bench", "--cold-queries", "1", "--query-rate", "20"}, smallWorkload...)...)
	requirePatterns(t, output, `failure accuracy .* complete 100.00% \([1-9].* violations 0`, `ingest +[1-9]\d+ packets/s`,
		`storage +[1-9]\d\.\d bytes/packet`, `failure offline .* answers: true`, `presolve +CPU`, `timely stated cause .*/[1-9]`)
}

func TestAccuracyTableAndPlot(t *testing.T) {
	plotPath := filepath.Join(t.TempDir(), "calibration.svg")
	output := runKilnsim(t, append([]string{
		"accuracy", "--scenarios", "full", "--applications", "signalling", "--plot", plotPath,
	}, smallWorkload...)...)
	requirePatterns(t, output, `\| complete \|`, `\| full, signalling \| [1-9]\d* \|( [^|]+ \|){4} 100.00% \|.* 0 \| [\d.]+ \|\n`)
	var plot struct {
		Points []struct{} `xml:"circle"`
	}
	encoded, err := os.ReadFile(plotPath)
	if err := errors.Join(err, xml.Unmarshal(encoded, &plot)); err != nil || len(plot.Points) == 0 {
		t.Errorf("expected a plot with points, got %v\n%s", err, encoded)
	}
}
