package structure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// CallGraph says which classes can send to which. It adds the steps that the profile lacks, and constrains those that are guessed.
type CallGraph struct {
	Edges    []Edge // sorted
	classes  map[string]bool
	allowed  map[Edge]bool
	triggers map[string][]string // of each class's handlers; only "" for a class without any
}

// Node is a handler, or all handlers of Class if Trigger is empty.
type Node struct{ Class, Trigger string }

// Edge says that From can send the trigger of To.
type Edge struct{ From, To Node }

// Allows reports whether a handler can send message to toClass. The graph says nothing about a class that
// it lacks, and a nil graph allows everything.
func (g *CallGraph) Allows(fromClass, trigger, toClass, message string) bool {
	if g == nil {
		return true
	}
	for _, from := range []Node{{fromClass, trigger}, {fromClass, ""}} {
		if g.allowed[Edge{from, Node{toClass, message}}] || g.allowed[Edge{from, Node{toClass, ""}}] {
			return true
		}
	}
	return !g.classes[fromClass] || !g.classes[toClass]
}

// nodeResolver finds classes and triggers in function names.
type nodeResolver struct{ classes, triggers map[string]string }

func newNodeResolver(names Names) nodeResolver {
	r := nodeResolver{map[string]string{}, map[string]string{}}
	for _, class := range slices.Sorted(maps.Keys(names.Classes)) {
		r.classes[profile.NormalizeName(class)] = class
	}
	for _, prefix := range []string{"handle", "on", ""} {
		for _, name := range slices.Sorted(maps.Keys(names.Types)) {
			if names.Types[name].Kind != wire.KindReply {
				r.triggers[prefix+profile.NormalizeName(strings.TrimPrefix(name, model.TimerPrefix))] = name
			}
		}
	}
	return r
}

// resolveNode reads a name such as "(*site.RouteManager).HandleSetRoute": its last identifier that is a
// class, and the first after that which is a trigger. Without a class the result is zero.
func (r nodeResolver) resolveNode(name string) (node Node) {
	for _, identifier := range strings.FieldsFunc(name, func(c rune) bool {
		return !unicode.IsLetter(c) && !unicode.IsDigit(c) && c != '_' && c != '-'
	}) {
		identifier = profile.NormalizeName(identifier)
		if trigger := r.triggers[identifier]; trigger != "" && node.Class != "" {
			return Node{node.Class, trigger}
		}
		node.Class = cmp.Or(r.classes[identifier], node.Class)
	}
	return node
}

// contractGraph keeps the functions that name a class, and joins them across all others. A function of
// the sender's own class that is not a handler is a helper, and is crossed too.
func contractGraph(nodes map[string]Node, successors map[string][]string) *CallGraph {
	g := &CallGraph{classes: map[string]bool{}, allowed: map[Edge]bool{}, triggers: map[string][]string{}}
	hasHandlers := map[string]bool{}
	for _, node := range nodes {
		g.classes[node.Class] = true
		hasHandlers[node.Class] = hasHandlers[node.Class] || node.Trigger != ""
	}
	for id, from := range nodes {
		if from.Trigger == "" && hasHandlers[from.Class] {
			continue
		}
		if !slices.Contains(g.triggers[from.Class], from.Trigger) {
			g.triggers[from.Class] = append(g.triggers[from.Class], from.Trigger)
		}
		visited := map[string]bool{}
		for queue := slices.Clone(successors[id]); len(queue) > 0; queue = queue[1:] {
			to, isKept := nodes[queue[0]]
			if isKept && (to.Class != from.Class || to.Trigger != "" || from.Trigger == "") {
				g.allowed[Edge{from, to}] = true
			} else if !visited[queue[0]] {
				visited[queue[0]] = true
				queue = append(queue, successors[queue[0]]...)
			}
		}
	}
	g.Edges = slices.SortedFunc(maps.Keys(g.allowed), func(a, b Edge) int {
		return slices.Compare([]string{a.From.Class, a.From.Trigger, a.To.Class, a.To.Trigger},
			[]string{b.From.Class, b.From.Trigger, b.To.Class, b.To.Trigger})
	})
	return g
}

// ExplainNoConstraint returns why the graph forbids no message between two of classes, or "" if it forbids one.
// allowsAll says that it has every edge between them.
func (g *CallGraph) ExplainNoConstraint(classes []string) (reason string, allowsAll bool) {
	named := slices.DeleteFunc(slices.Clone(classes), func(class string) bool { return !g.classes[class] })
	if len(named) < 2 {
		return fmt.Sprintf("its nodes name %d of the %d profiled classes; a node's id or label must contain a class name",
			len(named), len(classes)), false
	}
	for _, from := range named {
		for _, to := range named {
			if from != to && !g.allowsAllHandlers(from, to) {
				return "", false
			}
		}
	}
	return fmt.Sprintf("each of its %d classes reaches every other, as when all calls pass through one dispatch function", len(named)), true
}

// allowsAllHandlers reports whether each node of the class from has an edge to each node of the class to.
func (g *CallGraph) allowsAllHandlers(from, to string) bool {
	for _, trigger := range g.triggers[from] {
		for _, message := range g.triggers[to] {
			if !g.Allows(from, trigger, to, message) {
				return false
			}
		}
	}
	return true
}
