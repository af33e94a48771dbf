package collector

import (
	"cmp"
	"log/slog"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/archive"
	"kilntrace/internal/cluster/credentials"
)

// DefaultRetention is how long a segment is kept after its receipt, unless Config says otherwise.
const DefaultRetention = 72 * time.Hour

// DefaultArchiveRetention is how long the archive keeps a segment, unless Config says otherwise.
const DefaultArchiveRetention = 35 * 24 * time.Hour

// Config configures a Node.
type Config struct {
	Listen           string
	Advertise        string // default: the listener's address
	DataDirectory    string
	Zone             string
	IsTiebreaker     bool // the Node then has only the catalog, and nothing may attach to it
	Bootstrap        bool
	RecoverCatalog   bool
	Join             []string
	Identity         *credentials.Identity // nil: cleartext, on loopback only
	Retention        time.Duration         // default DefaultRetention
	Archive          archive.Bucket        // nil: segments are deleted after Retention
	ArchiveRetention time.Duration         // default DefaultArchiveRetention
	MaxStoredBytes   int64                 // default: the size of the disk
	Network          api.Network           // default api.SystemNetwork
	Logger           *slog.Logger          // default: discard
}

func normalizeConfig(config Config) (_ Config, err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Network = cmp.Or[api.Network](config.Network, api.SystemNetwork{})
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	if config.Retention < time.Second {
		return config, input.Errorf("--retention %s is below the minimum of 1s", config.Retention)
	}
	config.ArchiveRetention = cmp.Or(config.ArchiveRetention, DefaultArchiveRetention)
	if config.Archive != nil && config.ArchiveRetention <= config.Retention {
		return config, input.Errorf("--archive-retention %s must exceed --retention %s", config.ArchiveRetention, config.Retention)
	}
	if config.IsTiebreaker && (config.Bootstrap || config.Zone != "") {
		return config, input.Errorf("--tiebreaker needs --join or --recover-catalog, and takes no --zone, since it is a zone of its own")
	}
	if config.Identity != nil && config.Identity.Role != credentials.Collector {
		return config, input.Errorf("--credentials has the role %q, but a collector needs %q", config.Identity.Role,
			credentials.Collector)
	}
	addresses := append([]string{config.Listen, config.Advertise}, config.Join...)
	for i, address := range addresses {
		if i == 1 && address == "" {
			continue
		}
		if addresses[i], err = api.CheckAddress(address, config.Identity); err != nil {
			return config, err
		}
	}
	config.Listen = addresses[0]
	config.Advertise = addresses[1]
	config.Join = addresses[2:]
	return config, nil
}
