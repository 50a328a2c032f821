package consensus

import "fmt"

// libraryLogger keeps only the Raft library's assertions. A node has thousands
// of groups, and logs leadership and membership changes itself.
type libraryLogger struct{ shard uint32 }

func (libraryLogger) Debug(...any)            {}
func (libraryLogger) Debugf(string, ...any)   {}
func (libraryLogger) Info(...any)             {}
func (libraryLogger) Infof(string, ...any)    {}
func (libraryLogger) Warning(...any)          {}
func (libraryLogger) Warningf(string, ...any) {}
func (libraryLogger) Error(...any)            {}
func (libraryLogger) Errorf(string, ...any)   {}

func (l libraryLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l libraryLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l libraryLogger) Panic(values ...any)                 { l.Panicf("%s", fmt.Sprint(values...)) }

func (l libraryLogger) Panicf(format string, values ...any) {
	panic(fmt.Sprintf("shard %d: %s", l.shard, fmt.Sprintf(format, values...)))
}
