package structure

import (
	"cmp"
	"regexp"
	"strings"

	"gonum.org/v1/gonum/graph/formats/dot"
	"gonum.org/v1/gonum/graph/formats/dot/ast"

	"kilntrace/internal/base/input"
)

// The limits of a DOT file. An edge between subgraphs counts once for each pair of their nodes.
const (
	MaxDOTSize  = 128 << 20 // bytes
	MaxDOTEdges = 2_000_000
	MaxDOTDepth = 100 // of subgraphs
)

var dotExtension = regexp.MustCompile(`(?i)\.(dot|gv)(\.gz|\.zst)?$`)

func isDOTFile(path string) bool { return dotExtension.MatchString(path) }

// dotReader flattens the statements of a DOT file.
type dotReader struct {
	labels      map[string]string // by node id; empty if the node has no label
	successors  map[string][]string
	edgeCount   int
	isOversized bool
}

func loadCallGraph(path string, names Names) (*CallGraph, error) {
	text, err := input.ReadText(path, MaxDOTSize)
	if err != nil {
		return nil, err
	}
	file, err := dot.ParseBytes(append(text, '\n')) // the parser needs a newline after a last comment
	if err != nil {
		return nil, input.Errorf("%s: %w", path, err)
	}
	r := dotReader{labels: map[string]string{}, successors: map[string][]string{}}
	for _, graph := range file.Graphs {
		if !graph.Directed {
			return nil, input.Errorf("%s: graph %q is undirected; expected a digraph", path, graph.ID)
		}
		r.readStatements(graph.Stmts, 0)
	}
	if r.isOversized {
		return nil, input.Errorf("%s: graph exceeds the limit of %d edges or %d nested subgraphs", path, MaxDOTEdges, MaxDOTDepth)
	}
	resolver := newNodeResolver(names)
	nodes := map[string]Node{}
	for id, label := range r.labels {
		// A label often omits the qualifiers that the id has, so the id wins if it names a handler.
		node := resolver.resolveNode(id)
		if node.Trigger == "" {
			node = cmp.Or(resolver.resolveNode(label), node)
		}
		if node.Class != "" {
			nodes[id] = node
		}
	}
	if len(nodes) == 0 {
		return nil, input.Errorf("%s: no node id or label names a class of the deployment or the profile", path)
	}
	return contractGraph(nodes, r.successors), nil
}

// unquoter removes the quotes and line breaks of a DOT string.
var unquoter = strings.NewReplacer(`\"`, " ", `"`, "", `\n`, " ", `\l`, "", `\r`, "")

// readStatements returns the ids of the nodes that statements mention.
func (r *dotReader) readStatements(statements []ast.Stmt, depth int) (ids []string) {
	r.isOversized = r.isOversized || depth > MaxDOTDepth
	for index := 0; index < len(statements) && !r.isOversized; index++ {
		switch statement := statements[index].(type) {
		case *ast.NodeStmt:
			ids = append(ids, r.readVertex(statement.Node, depth)...)
			for _, attribute := range statement.Attrs {
				if unquoter.Replace(attribute.Key) == "label" {
					r.labels[ids[len(ids)-1]] = unquoter.Replace(attribute.Val)
				}
			}
		case *ast.Subgraph:
			ids = append(ids, r.readVertex(statement, depth)...)
		case *ast.EdgeStmt:
			sources := r.readVertex(statement.From, depth)
			ids = append(ids, sources...)
			for edge := statement.To; edge != nil; edge = edge.To {
				targets := r.readVertex(edge.Vertex, depth)
				r.addEdges(sources, targets)
				ids = append(ids, targets...)
				sources = targets
			}
		}
	}
	return ids
}

func (r *dotReader) readVertex(vertex ast.Vertex, depth int) []string {
	if subgraph, found := vertex.(*ast.Subgraph); found {
		return r.readStatements(subgraph.Stmts, depth+1)
	}
	id := unquoter.Replace(vertex.(*ast.Node).ID)
	if _, found := r.labels[id]; !found {
		r.labels[id] = ""
	}
	return []string{id}
}

func (r *dotReader) addEdges(sources, targets []string) {
	r.edgeCount += len(sources) * len(targets)
	if r.edgeCount > MaxDOTEdges {
		r.isOversized = true
		return
	}
	for _, source := range sources {
		r.successors[source] = append(r.successors[source], targets...)
	}
}
