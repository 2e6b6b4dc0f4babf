package proof

import (
	"cmp"
	"math/bits"
	"slices"
)

// leafProof is one leaf of the state, and its path to the root.
type leafProof struct {
	leaf []byte
	path []Hash
}

func readLeafProof(r *reader) leafProof { return leafProof{r.take(512), list(r, (*reader).hash)} }

// open gives the records from an address to the end of its leaf.
func (p leafProof) open(address uint64, root Hash) ([]byte, error) {
	h := hash("state leaf", p.leaf)
	for level, sibling := range p.path {
		if address/16>>level&1 == 0 {
			h = hash("state node", h[:], sibling[:])
		} else {
			h = hash("state node", sibling[:], h[:])
		}
	}
	if len(p.path) != 37 || h != root {
		return nil, ErrInvalid
	}
	return p.leaf[address%16*32:], nil
}

// slot says where each sender of a table has some record: so many times its segment's size, so many times its place in that, and an offset.
type slot struct{ table, sizes, stride, offset uint64 }

// spaced is added to the address of a segment in which each client has a leaf to itself.
const spaced = 1 << 62

var windowSlots = map[uint8]slot{Client: {0, 0, 2, 0}, Operator: {1, 0, 56, 0}, RecoveryKey: {1, 0, 56, 1}, Governor: {2, 0, 128, 0}}

// List is one of the two that the state has for each client.
type List slot

// The lists.
var (
	Feed     = List{0, 2, 16, 0}
	Accounts = List{0, 2, 16, 8}
)

type slotProof struct {
	header leafProof
	leaf   *leafProof
	commit CommitProof
}

func readSlotProof(r *reader) slotProof {
	p := slotProof{header: readLeafProof(r)}
	if r.flag() {
		p.leaf = new(readLeafProof(r))
	}
	p.commit = readCommitProof(r)
	return p
}

// open gives the records from a sender's slot on, or none if there is no such sender.
func (p slotProof) open(s slot, number uint32) ([]byte, error) {
	header, err := p.header.open(0, p.commit.Head.StateRoot)
	if err != nil {
		return nil, err
	}
	r, n := &reader{data: header}, uint64(number)
	var length uint64
	var segments []uint64
	for range s.table + 1 {
		length, segments = r.u64(), list(r, (*reader).u64)
	}
	k := bits.Len64(n/8+1) - 1
	switch size := uint64(8) << k; {
	case !r.bad && n >= length && p.leaf == nil:
		return nil, nil
	case !r.bad && n < length && p.leaf != nil && k < len(segments):
		first := segments[k]
		if s.table == 0 && first >= spaced {
			first, s.sizes, s.stride = first-spaced, 8*s.sizes, 16
		}
		return p.leaf.open(first+s.sizes*size+s.stride*(n+8-size)+s.offset, p.commit.Head.StateRoot)
	}
	return nil, ErrInvalid
}

// Window tells which sequences a sender has used. The zero value means that there is no such sender.
type Window struct {
	Exists      bool
	Floor, Next uint64
}

// ParseWindow decodes a SlotProof, and checks it for a sender's window.
func ParseWindow(raw []byte, sender Sender) (Window, CommitProof, error) {
	r := &reader{data: raw}
	p := readSlotProof(r)
	s, known := windowSlots[sender.Kind]
	if err := r.end(); err != nil || !known {
		return Window{}, p.commit, cmp.Or(err, ErrInvalid)
	}
	record, err := p.open(s, sender.Number)
	if record == nil {
		return Window{}, p.commit, err
	}
	floor, ahead := le.Uint64(record), le.Uint64(record[8:])
	if le.Uint64(record[16:]) == 0 {
		ahead = uint64(bits.Len64(ahead))
	}
	return Window{true, floor, floor + ahead}, p.commit, nil
}

// ParseFreeze checks a balance's freeze_proof under its commit proof, and gives what the governors have stopped for the owner's member.
func ParseFreeze(raw [][]byte, owner uint32, commit CommitProof) (Freeze, error) {
	if len(raw) != 3 {
		return Freeze{}, ErrInvalid
	}
	r := &reader{data: slices.Concat(raw...)}
	header, ofClient, ofMember := readLeafProof(r), readLeafProof(r), readLeafProof(r)
	window, err := slotProof{header, &ofClient, commit}.open(windowSlots[Client], owner)
	if err = cmp.Or(r.end(), err); err != nil {
		return Freeze{}, err
	}
	records, err := slotProof{header, &ofMember, commit}.open(windowSlots[Operator], le.Uint32(window[24:]))
	if err != nil {
		return Freeze{}, err
	}
	r = &reader{data: records}
	r.take(2 * 32)
	r.bytes()
	if r.take(16); r.flag() {
		r.u64()
	}
	if r.choice(3) != 0 {
		r.u64()
	}
	if r.flag() {
		r.u8()
	}
	r.take(72)
	if freeze := (Freeze{r.flag(), r.flag()}); !r.bad {
		return freeze, nil
	}
	return Freeze{}, ErrInvalid
}

// Item is a position of a feed with its accounts, or a number in a list of accounts.
type Item struct {
	Key      uint64
	Accounts []uint64
}

func readItem(r *reader) Item { return Item{r.u64(), list(r, (*reader).u64)} }

// ParseItems decodes a page of a feed that has no receipts.
func ParseItems(raw []byte) ([]Item, error) {
	r := &reader{data: raw}
	items := list(r, readItem)
	return items, r.end()
}

// takeIn gives the next value of a chain.
func takeIn(chain Hash, item Item) Hash {
	raw := le.AppendUint32(le.AppendUint64(nil, item.Key), uint32(len(item.Accounts)))
	for _, account := range item.Accounts {
		raw = le.AppendUint64(raw, account)
	}
	h := hash("list item", raw)
	return hash("list node", chain[:], h[:])
}

// Prove decodes a ListProof, and checks that the items are the client's first from a key on, with none left out.
func (l List) Prove(raw []byte, client uint32, from uint64, items []Item) (CommitProof, error) {
	r := &reader{data: raw}
	p, adjoins := readSlotProof(r), len(items) == 0 || items[0].Key >= from
	var chain Hash
	if r.flag() {
		before, previous := r.hash(), readItem(r)
		chain, adjoins = takeIn(before, previous), adjoins && previous.Key < from
	}
	for _, item := range items {
		chain = takeIn(chain, item)
	}
	top := chain
	for n := r.count(); n > 0; n-- {
		if right, sibling := r.flag(), r.hash(); right {
			top = hash("list node", top[:], sibling[:])
		} else {
			top = hash("list node", sibling[:], top[:])
		}
	}
	if err := r.end(); err != nil {
		return p.commit, err
	}
	records, err := p.open(slot(l), client)
	if records == nil {
		records = make([]byte, 8*32)
	}
	if err != nil || !adjoins || len(records) < 8*32 {
		return p.commit, ErrInvalid
	}
	for level := range 7 {
		if value := Hash(records[32*(level+1):]); len(items) > 0 && value == top || len(items) == 0 && level == 0 && value == chain {
			return p.commit, nil
		}
	}
	return p.commit, ErrInvalid
}
