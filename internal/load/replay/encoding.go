package replay

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// In a call to an agent, a list of jobs or of outcomes is one base64 string, which takes half
// the CPU time of JSON objects (journal/load-generation.md). generatorTaskName versions the
// formats. Sizes are in bytes, and a string has a one-byte length:
//
//	jobs      count(4) transfer... (id(8) dueAt(8))...
//	outcomes  count(4) (jobID(8) sentAt(8) answeredAt(8) height(8) attempts(8) resentAt(8) id status reason winnerID node firstNode refusal)...
type (
	jobList     []job
	outcomeList []outcome
)

const minOutcomeSize = 6*8 + 7

// MarshalText implements encoding.TextMarshaler.
func (jobs jobList) MarshalText() ([]byte, error) {
	transfers := make([]chain.Transfer, len(jobs))
	for index := range jobs {
		transfers[index] = jobs[index].Transfer
	}
	data := chain.AppendTransfers(nil, transfers)
	for index := range jobs {
		data = appendIntegers(data, jobs[index].ID, uint64(jobs[index].DueAt))
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (jobs *jobList) UnmarshalText(text []byte) error {
	reader := newBase64Reader(text)
	transfers := chain.ReadTransfers(&reader)
	*jobs = make(jobList, len(transfers))
	for index, transfer := range transfers {
		(*jobs)[index] = job{ID: reader.ReadUint64(), DueAt: time.Duration(reader.ReadUint64()), Transfer: transfer}
	}
	return reader.Finish()
}

// MarshalText implements encoding.TextMarshaler. It truncates a string to wire.MaxStringLength.
func (outcomes outcomeList) MarshalText() ([]byte, error) {
	data := binary.BigEndian.AppendUint32(nil, uint32(len(outcomes)))
	for index := range outcomes {
		encoded := &outcomes[index]
		data = appendIntegers(data, encoded.JobID, uint64(encoded.SentAt), uint64(encoded.AnsweredAt), encoded.Result.Height, encoded.AttemptCount, uint64(encoded.ResentAt))
		for _, text := range encoded.listStrings() {
			data = wire.AppendString(data, (*text)[:min(len(*text), wire.MaxStringLength)])
		}
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (outcomes *outcomeList) UnmarshalText(text []byte) error {
	reader := newBase64Reader(text)
	*outcomes = make(outcomeList, reader.ReadCount(minOutcomeSize))
	for index := range *outcomes {
		decoded := &(*outcomes)[index]
		decoded.JobID, decoded.SentAt, decoded.AnsweredAt = reader.ReadUint64(), time.Duration(reader.ReadUint64()), time.Duration(reader.ReadUint64())
		decoded.Result.Height, decoded.AttemptCount, decoded.ResentAt = reader.ReadUint64(), reader.ReadUint64(), time.Duration(reader.ReadUint64())
		for _, text := range decoded.listStrings() {
			*text = reader.ReadString()
		}
	}
	return reader.Finish()
}

// listStrings returns the string fields that are encoded, in order.
func (o *outcome) listStrings() [7]*string {
	return [...]*string{&o.Result.ID, &o.Result.Status, &o.Result.Reason, &o.Result.WinnerID, &o.Node, &o.FirstNode, &o.Refusal}
}

func appendIntegers(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return data
}

func newBase64Reader(text []byte) wire.Reader {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	reader := wire.NewReader(data)
	if err != nil {
		reader.Fail("decode base64: %w", err)
	}
	return reader
}
