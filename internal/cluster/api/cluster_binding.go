package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/cluster/hedge"
)

// BindingFileName is the file in which PersistBinding keeps the cluster of an Uploader.
const BindingFileName = "cluster.json"

// clusterBinding is the one cluster to which an Uploader sends. An address can come to belong to another, as when a
// collector with a new disk starts with --bootstrap, and an acknowledgement from there would delete the only copy.
type clusterBinding struct {
	ClusterID string   `json:"cluster_id"` // empty until a collector has stated one
	Addresses []string `json:"addresses"`  // of the seeds and the latest roster, sorted
}

// PersistBinding keeps the cluster of u in files across restarts. The stored one is ignored if none of the configured
// addresses was known to it. Call it before the first upload.
func (u *Uploader) PersistBinding(files fileutil.FileSystem) {
	u.bindingFiles = files
	var stored clusterBinding
	data, err := fileutil.ReadFile(files, BindingFileName)
	if err == nil && json.Unmarshal(data, &stored) == nil && slices.ContainsFunc(u.seeds, func(seed Member) bool {
		return slices.Contains(stored.Addresses, seed.Address)
	}) {
		u.binding = stored
	}
}

func (u *Uploader) getBinding() clusterBinding {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.binding
}

func (u *Uploader) adoptRoster(roster Roster) {
	u.adoptionMutex.Lock()
	defer u.adoptionMutex.Unlock()
	previous := u.getBinding()
	binding := clusterBinding{ClusterID: cmp.Or(roster.ClusterID, previous.ClusterID)}
	for _, member := range slices.Concat(u.seeds, roster.Members) {
		binding.Addresses = append(binding.Addresses, member.Address)
	}
	slices.Sort(binding.Addresses)
	binding.Addresses = slices.Compact(binding.Addresses)
	u.mutex.Lock()
	u.roster, u.binding = roster, binding
	maps.DeleteFunc(u.suspects, func(address string, _ suspicion) bool { return !slices.Contains(binding.Addresses, address) })
	u.mutex.Unlock()
	if u.bindingFiles != nil && (binding.ClusterID != previous.ClusterID || !slices.Equal(binding.Addresses, previous.Addresses)) {
		data, _ := json.Marshal(binding)                              // cannot fail
		_ = fileutil.WriteFile(u.bindingFiles, BindingFileName, data) // without the file, the next start asks the seeds
	}
}

// fetchRoster returns the roster of the bound cluster. It returns that of another only if none of the known addresses
// responds for the bound one, and most respond for the other, as after the whole cluster was created anew.
func (u *Uploader) fetchRoster(ctx context.Context) (Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	binding, targets := u.getBinding(), u.rankTargets("", 0)
	for _, address := range binding.Addresses {
		if target := (Member{Address: address}); !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	isBound, initialCount := binding.ClusterID != "", 1
	if !isBound {
		initialCount = len(targets)
	}
	var failure error
	rosters, counts := map[string]Roster{}, map[string]int{} // by cluster id
	for result := range hedge.Run(ctx, targets, initialCount, minHedgeDelay/2, func(target Member) (Roster, error) {
		return u.client.ForMember(target).getCurrentRoster(ctx)
	}) {
		id := result.Value.ClusterID
		if result.Err != nil {
			failure = selectError(failure, result.Err)
			continue
		}
		rosters[id] = result.Value
		counts[id]++
		if id == binding.ClusterID || !isBound && 2*counts[id] > len(targets) {
			return result.Value, nil
		}
		if !isBound {
			defer time.AfterFunc(minHedgeDelay, cancel).Stop()
		}
	}
	if len(counts) == 0 {
		return Roster{}, selectError(failure, ctx.Err())
	}
	id, isUnique := FindPlurality(counts)
	switch {
	case isBound && 2*counts[id] <= len(targets):
		return Roster{}, Errorf(http.StatusMisdirectedRequest,
			"no collector of cluster %s responds, but one of cluster %s does; to change the cluster, delete %s in the spool and restart",
			binding.ClusterID, id, BindingFileName)
	case !isUnique:
		return Roster{}, Errorf(http.StatusMisdirectedRequest, "the collectors belong to different clusters: %v",
			slices.Sorted(maps.Keys(counts)))
	}
	return rosters[id], nil
}

// FindPlurality returns a cluster id with the highest count, and whether no other has that count.
func FindPlurality(counts map[string]int) (id string, isUnique bool) {
	for other, count := range counts {
		if count > counts[id] {
			id, isUnique = other, true
		} else if count == counts[id] {
			isUnique = false
		}
	}
	return id, isUnique
}

// checkCluster returns an error if a response with clusterID is not from the bound cluster.
func (u *Uploader) checkCluster(clusterID string) error {
	if bound := u.getBinding().ClusterID; clusterID != "" && bound != "" && clusterID != bound {
		return fmt.Errorf("a collector belongs to cluster %s, expected %s", clusterID, bound)
	}
	return nil
}
