package collector_test

import (
	"fmt"
	"net/http"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

// sendDeletion returns the status of a DELETE of path. It omits api.CatalogIndexHeader if catalogIndex is 0.
func (f *fixture) sendDeletion(path string, catalogIndex uint64) int {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodDelete, "http://"+f.Addresses[0]+path, nil)
	requireSuccess(f.t, err)
	if catalogIndex != 0 {
		request.Header.Set(api.CatalogIndexHeader, fmt.Sprint(catalogIndex))
	}
	response, err := f.NewHTTPClient().Do(request)
	requireSuccess(f.t, err)
	requireSuccess(f.t, response.Body.Close())
	return response.StatusCode
}

func TestDelayedDeletionWithoutHeadersUndoesNoLaterChange(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		for index, isDeletedBetween := range []bool{true, false} {
			addHold := func() string { return api.HoldsPath + "/" + f.addHold(0, 100, 101+index).ID }
			importEpoch := func() string {
				roster, err := f.Client(0).GetRoster(t.Context())
				requireSuccess(t, err)
				epoch := makeImportEpoch(uint64(1+index), 0, 4)
				_, err = f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 0, 4), api.AgentReport{StartIndex: roster.CatalogIndex})
				requireSuccess(t, err)
				_, err = f.Client(0).ListHolds(t.Context()) // makes the next roster's index current
				requireSuccess(t, err)
				return fmt.Sprint(api.EpochsPath, "?host=host&epoch=", epoch.ID)
			}
			for _, createObject := range []func() string{addHold, importEpoch} {
				path := createObject()
				checkDeletion := func(catalogIndex uint64, expected int) {
					t.Helper()
					if status := f.sendDeletion(path, catalogIndex); status != expected {
						t.Errorf("DELETE %s with the index %d has the status %d, expected %d", path, catalogIndex, status, expected)
					}
				}
				if isDeletedBetween {
					checkDeletion(0, http.StatusOK)
				}
				createObject()
				checkDeletion(0, http.StatusPreconditionRequired)
				state := f.Nodes[0].GetCluster().GetState()
				if len(state.Holds)+len(state.Hosts["host"].Spans) != 1 {
					t.Errorf("holds %v and spans %v after a delayed DELETE %s, expected one", state.Holds, state.Hosts["host"].Spans, path)
				}
				checkDeletion(state.Index, http.StatusOK)
			}
		}
	})
}
