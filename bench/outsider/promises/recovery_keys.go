package promises

import (
	"cmp"
	"time"

	"outsider/proof"
)

// A member's two keys, as a KeyRole.
const (
	operatorKey = iota
	recoveryKey
)

type keyChange struct {
	key    proof.Key
	due    uint64
	upheld bool
}

// twoKeys is a member's part in "Recovery keys" of docs/reference/ledger.md.
type twoKeys struct {
	recovery *proof.Key
	changes  [2]*keyChange // by the key that each would replace
}

// changeKey executes a request of one key about the other.
func (l *ledger) changeKey(q proof.Request) (o proof.Outcome, why string) {
	k, own, other := &l.members[q.Sender.Number].twoKeys, operatorKey, recoveryKey
	if q.Sender.Kind == proof.RecoveryKey {
		own, other = other, own
	}
	switch pending := k.changes[other]; {
	case q.Op == proof.OpCancelKeyChange:
		k.changes[other] = nil
		return o, unless(pending != nil, "no_key_change")
	case q.Key == q.SignedBy():
		return o, "key_in_use"
	case !q.Proof.Proves(q.Key, proof.ForSigning):
		return o, "key_not_proved"
	case k.recovery == nil:
	case pending == nil || pending.key != q.Key:
		k.changes[other] = &keyChange{key: q.Key, due: l.time + uint64(cmp.Or(l.rules.Recovery, 7*24*time.Hour).Microseconds())}
		return proof.Outcome{Kind: proof.Scheduled, Number: k.changes[other].due}, ""
	case l.time < pending.due:
		return o, "not_due"
	case k.changes[own] != nil && !pending.upheld:
		return o, "disputed"
	}
	if clear(k.changes[:]); other == recoveryKey {
		k.recovery = &q.Key
	}
	return o, ""
}

func (k *twoKeys) uphold(replaces uint8, key proof.Key, version uint32) (why string) {
	if named := k.changes[replaces]; named == nil || named.key != key {
		return "no_key_change"
	}
	if version >= 3 && k.changes[replaces].upheld {
		return "already_approved"
	}
	for role, change := range k.changes {
		if change != nil {
			change.upheld = role == int(replaces)
		}
	}
	return ""
}
