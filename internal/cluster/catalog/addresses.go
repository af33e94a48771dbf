package catalog

import (
	"context"
	"slices"
	"sync"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

// maxExtraContacts bounds addressBook.contacts.
const maxExtraContacts = 64

// addressBook finds replicas that have restarted at other addresses. Only a leader can record that in the log, and its
// election may need them. The zero value is empty.
type addressBook struct {
	mutex    sync.Mutex
	moved    map[api.Member]string // the current address, by id and recorded address
	contacts []api.Member          // without ids
}

func (b *addressBook) addContacts(contacts ...api.Member) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, contact := range contacts {
		if !slices.Contains(b.contacts, contact) {
			b.contacts = append(b.contacts, contact)
		}
	}
	b.contacts = b.contacts[max(0, len(b.contacts)-maxExtraContacts):]
}

func (b *addressBook) listContacts() []api.Member {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.contacts)
}

// resolveMember returns member with its current address.
func (b *addressBook) resolveMember(member api.Member) api.Member {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if address, found := b.moved[api.Member{ID: member.ID, Address: member.Address}]; found {
		member.Address = address
	}
	return member
}

// locateVoters records where each of voters has responded, by the results of all contacts.
func (b *addressBook) locateVoters(voters []api.Member, results map[string]probeResult) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	moved := map[api.Member]string{}
	for _, voter := range voters {
		address, found := findAddress(voter, results)
		if !found {
			address, found = b.moved[voter]
		}
		if found && address != voter.Address {
			moved[voter] = address
		}
	}
	b.moved = moved
}

// hasMovedVoters reports whether the last locateVoters left a voter at another address than its recorded one.
func (b *addressBook) hasMovedVoters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.moved) > 0
}

// findAddress returns the address of the result of member, preferably its recorded one.
func findAddress(member api.Member, results map[string]probeResult) (address string, found bool) {
	if results[member.Address].NodeID == member.ID {
		return member.Address, true
	}
	for address, result := range results {
		if result.NodeID == member.ID {
			return address, true
		}
	}
	return "", false
}

// probeContacts returns the results of the contacts that respond, by address. If needsFloor, it asks each for a floor for
// this process, and returns at the first that a majority has confirmed.
func (c *Catalog) probeContacts(ctx context.Context, contacts []api.Member, needsFloor bool) map[string]probeResult {
	query := ""
	if needsFloor {
		query = "?confirm&" + c.describeRestart().Encode()
	}
	clusterID, results := c.GetState().ClusterID, map[string]probeResult{}
	for response := range hedge.RunAll(ctx, contacts,
		func(contact api.Member) (probeResult, error) { return c.probeReplica(ctx, contact, query) }) {
		if response.Err != nil {
			continue
		}
		results[response.Target.Address] = response.Value
		if response.Value.Confirmed != nil && (clusterID == "" || response.Value.ClusterID == clusterID) {
			return results // a leader will record the addresses
		}
	}
	c.addresses.locateVoters(c.listVoters(), results)
	return results
}
