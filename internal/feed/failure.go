package feed

import "fmt"

// The codes of a Failure. docs/reference/feed.md describes them.
const (
	CodeInvalid          = "invalid"
	CodePermissionDenied = "permission_denied"
	CodeCursorExpired    = "cursor_expired"
	CodeHistoryChanged   = "history_changed"
	CodeOverloaded       = "overloaded"
	CodeUnavailable      = "unavailable"
)

// Failure is why a feed has ended, in the terms of its consumer.
type Failure struct{ Code, Message string }

func (f *Failure) Error() string { return f.Message }

func newFailure(code, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
