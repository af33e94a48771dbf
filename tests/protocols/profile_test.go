// Package protocols explains the traffic of applications that use the http1 and rasta codecs.
package protocols

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strconv"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

// profileWriter collects the lines of a profile whose components are placed as in production.
type profileWriter struct {
	t              *testing.T
	deploymentPath string
	site           *deployment.Deployment
	lines          bytes.Buffer
	count          int
}

// profileMessage is a line of a profile. parent is nil or the result of an earlier call of add.
type profileMessage struct {
	parent               any
	kind, name, from, to string
	time                 int64
	fields               map[string]any
}

func newProfileWriter(t *testing.T, deploymentPath string) *profileWriter {
	site, err := deployment.Load(deploymentPath)
	testutil.NoError(t, err)
	return &profileWriter{t: t, deploymentPath: deploymentPath, site: site}
}

// writeMessage writes message and returns its id.
func (w *profileWriter) writeMessage(message profileMessage) string {
	w.count++
	line := map[string]any{
		"id": strconv.Itoa(w.count), "parent": message.parent, "kind": message.kind, "type": message.name,
		"send_ns": message.time, "receive_ns": message.time, "fields": message.fields,
	}
	for key, name := range map[string]string{"from": message.from, "to": message.to} {
		index, _ := w.site.FindComponent(name)
		line[key] = name
		line[key+"_class"] = w.site.Components[index].Class
		line[key+"_host"] = w.site.Components[index].Host
	}
	testutil.NoError(w.t, json.NewEncoder(&w.lines).Encode(line))
	return strconv.Itoa(w.count)
}

// newEngine learns a model from the profile, without a structure file.
func (w *profileWriter) newEngine(protocolPath, captureDirectory string) *query.Engine {
	engine, _ := w.openCaptures(protocolPath, captureDirectory)
	return engine
}

// openCaptures is newEngine, and also returns the captures.
func (w *profileWriter) openCaptures(protocolPath, captureDirectory string) (*query.Engine, *capture.Directory) {
	profilePath := capturetest.WriteFile(w.t, filepath.Join(w.t.TempDir(), "profile.jsonl"), w.lines.Bytes())
	learned, _, err := learn.BuildFromFiles(learn.Files{
		Protocol:   protocolPath,
		Deployment: w.deploymentPath,
		Profiles:   []string{profilePath},
	}, model.Parameters{})
	testutil.NoError(w.t, err)
	captures, err := capture.OpenDirectory(captureDirectory)
	testutil.NoError(w.t, err)
	w.t.Cleanup(func() { captures.Close() })
	engine, err := query.NewEngine(learned, captures, query.Options{})
	testutil.NoError(w.t, err)
	return engine, captures
}
