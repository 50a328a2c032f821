package engine

// ScratchFile is a staged file with random access. It is not durable, and has no checksums.
type ScratchFile struct{ spool *Spool }

// CreateScratchFile returns an empty file, which the caller closes.
func (e *Engine) CreateScratchFile() (ScratchFile, error) {
	spool := e.NewSpool()
	return ScratchFile{spool}, spool.createFile()
}

// WriteAt never uses the free-space reserve. It may modify data.
func (f ScratchFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.spool.engine.checkFreeSpace(uint64(len(data))); err != nil {
		return 0, err
	}
	return f.spool.file.WriteAt(data, offset)
}

// ReadAt implements io.ReaderAt.
func (f ScratchFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.spool.file.ReadAt(data, offset)
}

// Close deletes the file.
func (f ScratchFile) Close() error {
	f.spool.Close()
	return nil
}
