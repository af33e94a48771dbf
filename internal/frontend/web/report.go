package web

import (
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"regexp"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
)

// A module loaded from a data URL cannot resolve a relative import, so the report rewrites each one to
// a name under modulePrefix, and declares those names in an import map.
const (
	modulePrefix = "kilntrace/"
	entryModule  = "report.js"
	entryScript  = `import "` + modulePrefix + entryModule + `";`
)

var (
	//go:embed report.html
	reportSource   string
	reportTemplate = template.Must(template.New("report").Parse(reportSource))
	importPattern  = regexp.MustCompile(`from "\./([\w.-]+)";`)
)

// Report is an answer with what is needed to read it.
type Report struct {
	Answer *trace.Answer
	Rules  map[string]string // the text of the model's rules, by "Class/Trigger"
	// Location is the time zone of its times; nil is UTC. Preface, which may be empty, is a text that precedes the traces.
	Location *time.Location
	Preface  string
	Title    string // by default, the request of the first trace
}

// Write writes r as one HTML document that loads nothing from outside itself.
func (r Report) Write(output io.Writer) error {
	answer := r.Answer
	imports := map[string]string{}
	if err := inlineModule(entryModule, imports); err != nil {
		return err
	}
	importMap, err := json.Marshal(map[string]any{"imports": imports})
	if err != nil {
		return err
	}
	var style []byte
	for _, name := range []string{"base.css", "trace.css"} {
		sheet, err := staticFiles.ReadFile("static/" + name)
		if err != nil {
			return err
		}
		style = append(style, sheet...)
	}
	var text strings.Builder
	if err := render.WriteAnswer(&text, answer, render.Options{Location: r.Location}); err != nil {
		return err
	}
	return reportTemplate.Execute(output, map[string]any{
		"Policy": fmt.Sprintf("default-src 'none'; script-src data: %s %s; style-src %s; require-trusted-types-for 'script'",
			formatHashSource(importMap), formatHashSource([]byte(entryScript)), formatHashSource(style)),
		"Style":     template.CSS(style),
		"ImportMap": template.HTML(importMap),
		"Entry":     template.JS(entryScript),
		"Text":      text.String(),
		"Answer":    answer,
		"Rules":     r.Rules,
		"Title":     cmp.Or(r.Title, formatTitle(answer, r.Location)),
		"TimeZone":  formatTimeZone(answer, r.Location),
		"Preface":   r.Preface,
	})
}

// formatTimeZone returns the offset of location at the first trace, since a browser may not know the zone's name.
func formatTimeZone(answer *trace.Answer, location *time.Location) string {
	if location == nil || location == time.UTC || len(answer.Traces) == 0 {
		return "UTC"
	}
	return time.Unix(0, int64(answer.Traces[0].Steps[0].SendTime)).In(location).Format("-07:00")
}

// formatTitle names the request of the first trace, and its time.
func formatTitle(answer *trace.Answer, location *time.Location) string {
	if len(answer.Traces) == 0 {
		return "No trace"
	}
	first := &answer.Traces[0].Steps[0]
	title := strings.TrimSpace(render.Escape(first.Type) + " " + render.FormatFields(first.Fields, first.ValueNames))
	title += " at " + render.FormatTime(first.SendTime, location)
	if otherCount := len(answer.Traces) - 1; otherCount > 0 {
		title += " and " + render.FormatCount(otherCount, "other trace")
	}
	return title
}

// inlineModule adds the data URLs of the module name and of its dependencies to imports.
func inlineModule(name string, imports map[string]string) error {
	if _, found := imports[modulePrefix+name]; found {
		return nil
	}
	source, err := staticFiles.ReadFile("static/" + name)
	if err != nil {
		return err
	}
	rewritten := importPattern.ReplaceAll(source, []byte(`from "`+modulePrefix+`$1";`))
	imports[modulePrefix+name] = "data:text/javascript;base64," + base64.StdEncoding.EncodeToString(rewritten)
	for _, match := range importPattern.FindAllSubmatch(source, -1) {
		if err := inlineModule(string(match[1]), imports); err != nil {
			return err
		}
	}
	return nil
}

// formatHashSource returns the content security policy source that allows one inline element.
func formatHashSource(content []byte) string {
	hash := sha256.Sum256(content)
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}
