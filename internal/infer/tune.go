package infer

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
)

func tune(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("KT_"+name), 64); err == nil {
		return parsed
	}
	return value
}

var debugSequence = uint64(tune("SEQ", 0))

func (p *problem) dump(stage string) {
	if tune("V", 0) > 0 {
		d, u, x, n := 0, 0, 0, 0
		for run := range p.roots {
			if p.deviates(run) {
				d++
			}
			if !p.assignment.Lattices[run].Examined {
				x++
			}
			n += len(p.assignment.Lattices[run].Edges)
		}
		for e := range p.window.Events {
			if p.isUnexplained(e) {
				u++
			}
		}
		println(fmt.Sprintln(p.window.Host.Components[0], p.core.Start/1e6%1e4, stage, "roots", len(p.roots), "edges", n, "dev", d, "unexpl", u, "unexam", x, "budget", p.assignment.Budget))
	}
	for run, root := range p.roots {
		if e := p.window.Events[root.Event].Source; debugSequence != 0 && (e.ID.Sequence == debugSequence && e.ID.Ordinal == uint32(tune("ORD", 0)) || math.Abs(float64(e.Time%1e10)/1e6-tune("T", 0)) < 0.06+float64(e.Uncertainty)/1e6 && strings.Contains(root.Programs[0].Name, os.Getenv("KT_N"))) {
			l := p.assignment.Lattices[run]
			println(stage, "core", p.core.Start/1000%1e7, fmt.Sprint(root.Programs[0].Name, e.Time/1000%1e7, e.EffectiveTime/1000%1e7, e.Uncertainty/1000, e.Origin, p.window.Events[root.Event].Partner), "edges", len(l.Edges), "budget", p.assignment.Budget)
			for i, edge := range l.Edges[:min(len(l.Edges), 60)] {
				text := fmt.Sprint(slices.Contains(l.Path, int32(i)), edge.From, edge.To, edge.Score/256)
				if b := p.labels[run][i]; b != nil && b.Instruction != nil {
					text += " " + b.Instruction.Name + fmt.Sprint(" a", b.Action)
				}
				if edge.Event >= 0 {
					s := p.window.Events[edge.Event].Source
					text += fmt.Sprint(" ev ", s.Time/1000%1e7, s.ID.Sequence, s.ID.Ordinal, " price ", p.assignment.Events[edge.Event].Price/256, p.assignment.Events[edge.Event].Owner)
				}
				println("  ", text)
			}
		}
	}
}
