package main

import "sync"

// lockTable gives each route to one train at a time.
type lockTable struct {
	mutex   sync.Mutex
	holders map[int]holder // by route
}

type holder struct {
	train     int
	messageID string // of its Reserve
}

func newLockTable() *lockTable { return &lockTable{holders: map[int]holder{}} }

func (t *lockTable) handleReserve(a *activation) result {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current, held := t.holders[a.fields["route"]]; held {
		return result{replyType: "RouteHeld", reason: reasonRouteLocked, link: &link{"lock", []string{current.messageID}}}
	}
	t.holders[a.fields["route"]] = holder{a.fields["train"], a.triggerID}
	return result{replyType: "Reserved"}
}

func (t *lockTable) handleRelease(a *activation) result {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holders[a.fields["route"]].train == a.fields["train"] {
		delete(t.holders, a.fields["route"])
	}
	return result{replyType: "Released"}
}
