package wal

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/frame"
)

// These names are for the tests, which open a Log through package store and so cannot be in this package.
const (
	LogNameFormat    = logNameFormat
	MaxSpareCount    = maxSpareCount
	MinSectorSize    = minSectorSize
	ReceiptsFileName = receiptsFileName
	ReceiptFrameSize = receiptFrameSize
)

type LogSegment = logSegment

var (
	FindFramesEnd = findFramesEnd
	RoundUpToPage = roundUpToPage
)

func (l *Log) GetIdentityPath() string                    { return l.getIdentityPath() }
func (l *Log) GetActive() *logSegment                     { return l.getActive() }
func (l *Log) RotateSegment() error                       { return l.rotateSegment() }
func (l *Log) ListSegments() []logSegment                 { return l.listSegments() }
func (l *Log) GetDirectory() string                       { return l.directory }
func (l *Log) GetFile() *logFile                          { return l.file }
func (l *Log) FormatMarkPath(id chain.ValidatorID) string { return l.formatMarkPath(id) }

func (s logSegment) GetNumber() uint64      { return s.number }
func (s logSegment) GetLength() int64       { return s.length }
func (s logSegment) GetFileID() vfs.FileID  { return s.fileID }
func (s logSegment) GetEnd() frame.Position { return s.getEnd() }

func (f *logFile) GetEnd() int64 { return f.end }
