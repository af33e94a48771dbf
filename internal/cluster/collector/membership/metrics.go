package membership

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/cluster/api"
)

// RegisterMetrics registers the series of the catalog, which a tiebreaker has too.
func (c *Cluster) RegisterMetrics(metrics promauto.Factory) {
	addFlag := func(name, help string, isSet func() bool) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("catalog_current", "1 if a majority of voters confirmed this collector's catalog at the last check.", c.IsCurrent)
	addFlag("catalog_disk_error", "1 while this collector cannot write its catalog.", func() bool { return c.GetDiskError() != nil })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "catalog_index", Help: "Index of the last applied catalog entry."},
		func() float64 { return float64(c.GetState().Index) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "unavailable_tiebreakers", Help: "Tiebreakers that this collector does not reach, or that cannot write their catalog.",
	}, func() float64 {
		return float64(len(slices.DeleteFunc(slices.Clone(c.GetState().Tiebreakers), func(member api.Member) bool {
			return c.GetPeer(member.ID).getCatalogDowntime() == 0
		})))
	})
}
