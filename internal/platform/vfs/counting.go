package vfs

// CountWrites returns files, but calls addBytes with the size of each write.
// The result is comparable, as Pebble requires.
func CountWrites(files FileSystem, addBytes func(int)) FileSystem {
	return &countingFileSystem{files, addBytes}
}

type countingFileSystem struct {
	FileSystem
	addBytes func(int)
}

func (c *countingFileSystem) Open(path string, mode OpenMode) (File, error) {
	file, err := c.FileSystem.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return &countingFile{file, c.addBytes}, nil
}

type countingFile struct {
	File
	addBytes func(int)
}

func (c *countingFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := c.File.WriteAt(data, offset)
	c.addBytes(size)
	return size, err
}
