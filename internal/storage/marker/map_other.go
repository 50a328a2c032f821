//go:build !linux

package marker

import "errors"

// Map fails, because only Linux identifies the kernel's boot and the network namespace in files.
func Map(_, _ string) (*Marker, error) { return nil, errors.ErrUnsupported }
