package deployment

import (
	"fmt"
	"net/netip"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
)

// Addresses holds the IP addresses of a host.
type Addresses []netip.Addr

// UnmarshalYAML implements yaml.NodeUnmarshaler. The library scans the whole document for each
// encoding.TextUnmarshaler, so decoding netip.Addr directly takes time quadratic in the host count.
func (a *Addresses) UnmarshalYAML(node ast.Node) error {
	var texts []string
	if err := yaml.NodeToValue(node, &texts); err != nil {
		return err
	}
	*a = make(Addresses, len(texts))
	for index, text := range texts {
		if err := (*a)[index].UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("line %d: %w", node.GetToken().Position.Line, err)
		}
	}
	return nil
}
