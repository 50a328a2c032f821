package serializability

// observation is a state of a key that a response has revealed. Version 0 is an absent key.
type observation struct {
	version  uint64
	value    string
	hasValue bool
}

func (o observation) contradicts(other observation) bool {
	return o.version != other.version || o.hasValue && other.hasValue && o.value != other.value
}

// writeType is the combined effect of a transaction's operations on one key.
type writeType uint8

const (
	writeNone writeType = iota
	writePut
	writeDelete
	writeIncrement
	// writeOther is an increment after a put or a delete.
	writeOther
)

// access is what other transactions can see of one transaction's operations on one key.
type access struct {
	transaction int
	// read is valid with hasRead, and precedes the transaction's own writes.
	read    observation
	hasRead bool

	write writeType
	delta int64
	// result follows the last write. Its version is 0 unless that is known and the key is present. A put always has its value.
	result observation
	// A write without a version follows the states before firstState, and precedes those from lastState on.
	firstState, lastState int
}

// isUnversioned reports whether the access writes, but has revealed no state of its own.
func (a *access) isUnversioned() bool { return a.write != writeNone && a.result.version == 0 }

// keyHistory is all accesses to one key.
type keyHistory struct {
	name     string
	accesses []access
	// isCounter is set if every state is the sum of the deltas of the accesses before it.
	isCounter bool
}

// listHistory is all operations on one prefix.
type listHistory struct {
	name           string
	appends, reads []listOperation
}

type listOperation struct {
	transaction int
	*Operation
}

// groupByKey returns the keys and the lists in the order of their first use.
func (c *checker) groupByKey() (keys []*keyHistory, lists []*listHistory) {
	keysByName, listsByName := map[string]*keyHistory{}, map[string]*listHistory{}
	for index, transaction := range c.transactions {
		for operationIndex := range transaction.Operations {
			operation := &transaction.Operations[operationIndex]
			switch name := operation.Key; {
			case transaction.IsUnknown && (operation.Type == Read || operation.Type == ReadList):
			case operation.Type == Append || operation.Type == ReadList:
				list := listsByName[name]
				if list == nil {
					list = &listHistory{name: name}
					listsByName[name], lists = list, append(lists, list)
				}
				if operation.Type == Append {
					list.appends = append(list.appends, listOperation{index, operation})
				} else {
					list.reads = append(list.reads, listOperation{index, operation})
				}
			default:
				key := keysByName[name]
				if key == nil {
					key = &keyHistory{name: name}
					keysByName[name], keys = key, append(keys, key)
				}
				if count := len(key.accesses); count == 0 || key.accesses[count-1].transaction != index {
					key.accesses = append(key.accesses, access{transaction: index})
				}
				c.addOperation(&key.accesses[len(key.accesses)-1], operation)
			}
		}
	}
	return keys, lists
}

func (c *checker) addOperation(a *access, operation *Operation) {
	observed := observation{version: operation.Version, value: operation.Value}
	switch operation.Type {
	case Read:
		observed.hasValue = operation.HasValue && operation.Version != 0
		c.addRead(a, operation.Key, observed)
	case Put:
		observed.hasValue = true
		a.write, a.result = writePut, observed
	case Delete:
		a.write, a.result = writeDelete, observation{}
	default:
		if a.write == writeNone || a.write == writeIncrement {
			a.write = writeIncrement
		} else {
			a.write = writeOther
		}
		observed.hasValue = operation.Version != 0
		a.delta, a.result = a.delta+operation.Delta, observed
	}
}

func (c *checker) addRead(a *access, name string, observed observation) {
	known := &a.result
	if a.write == writeNone {
		known = &a.read
	}
	switch {
	case a.write == writeNone && !a.hasRead:
		a.read, a.hasRead = observed, true
	case a.isUnversioned() && a.write != writeDelete:
		// A read after a write without a version reveals that write's state.
		known.version = observed.version
	}
	if known.contradicts(observed) || observed.version == 0 && a.write != writeNone && a.write != writeDelete {
		c.addFinding(KindValue, []int{a.transaction}, "key %q has version %d and value %.40q, which contradicts the transaction's earlier operations",
			name, observed.version, observed.value)
	} else if observed.hasValue {
		*known = observed
	}
}
