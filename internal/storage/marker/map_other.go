//go:build !linux

package marker

import (
	"errors"
	"time"
)

// Map fails, because only Linux identifies the kernel's boot and the network namespace in files.
func Map(_, _ string) (*Marker, error) { return nil, errors.ErrUnsupported }

// GetMonotonicTime is never used, because Map fails.
func GetMonotonicTime() time.Duration { return 0 }
