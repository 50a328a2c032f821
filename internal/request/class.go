package request

import (
	"fmt"
	"slices"
)

// Class tells who has sent a request, and so which limits may refuse it. Only a node can send another than ClassClient.
type Class uint8

const (
	// ClassClient is a request from outside, also after a node has forwarded it.
	ClassClient Class = iota
	// ClassParticipant is a part of a request that another shard has admitted, and that may still be refused as a whole.
	ClassParticipant
	// ClassInternal completes what has been decided, so a refusal would only cause a repeat, and keep keys locked meanwhile.
	ClassInternal
	// ClassCount is no class.
	ClassCount
)

var classNames = [ClassCount]string{"client", "participant", "internal"}

func (c Class) String() string { return classNames[c] }

// ParseClass is the inverse of Class.String.
func ParseClass(name string) (Class, error) {
	index := slices.Index(classNames[:], name)
	if index < 0 {
		return 0, fmt.Errorf("class is %.40q, expected one of %q", name, classNames)
	}
	return Class(index), nil
}
