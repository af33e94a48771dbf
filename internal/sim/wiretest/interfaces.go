package wiretest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/wiretest/execution"
)

// compareInterfaces requires that a search, capture files, stored records and a bundle agree with t.answer.
func (t *trial) compareInterfaces(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "wiretest")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	return errors.Join(t.compareFiles(ctx, directory), t.compareSearch(ctx, directory), t.compareRecords(ctx), t.verifyBundle(ctx))
}

// listTaps returns the names of the captured hosts, by index in the deployment.
func (t *trial) listTaps() map[deployment.HostIndex]string {
	names := map[deployment.HostIndex]string{}
	for index, host := range t.model.Deployment.Hosts {
		if found := execution.FindHost(host.Name); found >= 0 && t.captures.HasTap(found) {
			names[deployment.HostIndex(index)] = host.Name
		}
	}
	return names
}

func (t *trial) compareAnswer(ctx context.Context, name string, source capture.Source, options query.Options) error {
	answer, err := t.explainQuery(ctx, source, options)
	if err == nil && !bytes.Equal(answer.AppendJSON(nil), t.answer.AppendJSON(nil)) {
		t.AddViolation(fmt.Sprintf("equality: %s change a %s answer", name, t.answer.Status), "%s with %d traces and the missing ranges %+v",
			answer.Status, len(answer.Traces), answer.Missing)
	}
	return err
}

// compareFiles does nothing if a capture has a missing range, which one file cannot declare.
func (t *trial) compareFiles(ctx context.Context, directory string) error {
	for _, name := range t.listTaps() {
		if covered := t.captures.ListCovered(execution.FindHost(name)); len(covered) != 1 || covered[0] != t.captures.GetExtent() {
			return nil
		}
		if err := t.writeCapture(ctx, name, filepath.Join(directory, name+".pcapng")); err != nil {
			return err
		}
	}
	files, err := capture.OpenDirectory(directory)
	if err != nil {
		return err
	}
	defer files.Close()
	return t.compareAnswer(ctx, "capture files", files, query.Options{})
}

func (t *trial) writeCapture(ctx context.Context, host, path string) error {
	const interfaceName = "tap0"
	frames, err := capture.ReadFrames(ctx, t.captures, host, t.captures.GetExtent())
	var content bytes.Buffer
	writer := capture.NewWriter(&content)
	for _, frame := range frames {
		err = errors.Join(err, writer.WritePacket(interfaceName, frame))
	}
	err = errors.Join(err, writer.WriteStatistics(interfaceName, t.captures.GetExtent(), 0), writer.Flush())
	return errors.Join(err, os.WriteFile(path, content.Bytes(), 0o644))
}

func (t *trial) compareSearch(ctx context.Context, directory string) error {
	engine, err := query.NewEngine(t.model, t.captures, query.Options{})
	if err != nil {
		return err
	}
	node := &search.FileNode{Source: t.captures, Engine: engine, Extents: map[string]timeline.Range{}}
	for _, name := range t.listTaps() {
		node.Extents[name] = t.captures.GetExtent()
	}
	service := search.NewService(ctx, node, search.Options{Directory: directory})
	defer service.Close()
	window := timespec.Window{Start: t.query.Start.String(), End: t.query.End.String()}
	result, err := service.Search(ctx, search.Request{Window: window, Limit: search.MaxLimit}, nil)
	if err == nil {
		t.CheckSearch(result)
	}
	return err
}

// compareRecords stores the records of the query's window as a cluster's passes do, and gives them to a new engine.
func (t *trial) compareRecords(ctx context.Context) error {
	options := query.Options{Records: &memoryRecords{}}
	engine, err := query.NewEngine(t.model, t.captures, options)
	if err != nil {
		return err
	}
	session, window := engine.NewSession(query.SessionOptions{}), t.query.Range()
	for column := range query.ColumnCount {
		for host := range t.listTaps() {
			for slot := timeline.SlotAt(window.Start); slot <= timeline.SlotAt(window.End); slot++ {
				if err := session.StoreSlot(ctx, host, slot, column); err != nil {
					return err
				}
			}
		}
	}
	return t.compareAnswer(ctx, "stored records", t.captures, options)
}

// memoryRecords implements query.RecordStore.
type memoryRecords struct{ records sync.Map }

func (m *memoryRecords) Put(host string, span timeline.Range, variant uint64, data []byte) {
	m.records.Store([3]any{host, span, variant}, bytes.Clone(data))
}

func (m *memoryRecords) Get(host string, span timeline.Range, variant uint64) (data []byte, found bool) {
	value, _ := m.records.Load([3]any{host, span, variant})
	data, found = value.([]byte)
	return data, found
}

func (t *trial) verifyBundle(ctx context.Context) error {
	format, err := export.FindFormat("bundle", "")
	if err != nil {
		return err
	}
	var bundle bytes.Buffer
	err = format.Write(ctx, &bundle, &export.Subject{Model: t.model, Source: t.captures, Queries: []trace.Query{t.query}, Answers: []*trace.Answer{t.answer}})
	if err == nil {
		_, err = export.Verify(ctx, bundle.Bytes(), "")
	}
	if err != nil {
		t.AddViolation("equality: the bundle of a "+string(t.answer.Status)+" answer does not verify", "%v", err)
	}
	return nil
}
