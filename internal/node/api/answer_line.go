package api

import (
	"strconv"

	"rowena.example/snownet/client"
)

// answerLineBytes is a little more than the mean length of an answer.
const answerLineBytes = 200

// isPlainAnswer reports whether event is an acceptance or a refusal of a full pool, with no field that appendAnswerLine
// omits. Nearly all answers are such.
func isPlainAnswer(event *client.StreamEvent) bool {
	result := event.Result
	plainEvent := client.StreamEvent{Index: event.Index, Result: result, Epoch: event.Epoch, AcceptedHeight: event.AcceptedHeight}
	plainResult := client.Result{ID: result.ID, Status: client.StatusAccepted, Height: max(result.Height, 1), AcceptedHeight: result.AcceptedHeight}
	if result.Message == poolFullError.Message || result.Message == accountFullError.Message {
		plainEvent.RetryAfterMs, plainEvent.AccountOnly = streamRetryAfter.Milliseconds(), event.AccountOnly
		plainResult.Status, plainResult.Height, plainResult.Reason, plainResult.Message = client.StatusRefused, 0, client.CodePoolFull, result.Message
	}
	return *event == plainEvent && *result == plainResult
}

// appendAnswerLine appends what a json.Encoder writes for a plain answer, in a tenth of its time.
func appendAnswerLine(line []byte, event *client.StreamEvent) []byte {
	line = strconv.AppendUint(append(line, `{"index":`...), event.Index, 10)
	line = append(append(line, `,"result":{"id":"`...), event.Result.ID...)
	if event.RetryAfterMs == 0 {
		line = strconv.AppendUint(append(line, `","status":"accepted","height":`...), event.Result.Height, 10)
	} else {
		line = append(append(append(line, `","status":"refused","reason":"pool_full","message":"`...), event.Result.Message...), '"')
	}
	line = strconv.AppendUint(append(line, `,"accepted_height":`...), event.Result.AcceptedHeight, 10)
	if line = append(line, `,"confirmed":true}`...); event.RetryAfterMs > 0 {
		line = strconv.AppendInt(append(line, `,"retry_after_ms":`...), event.RetryAfterMs, 10)
	}
	if event.AccountOnly {
		line = append(line, `,"account_only":true`...)
	}
	if event.Epoch > 0 {
		line = strconv.AppendUint(append(line, `,"epoch":`...), uint64(event.Epoch), 10)
	}
	line = strconv.AppendUint(append(line, `,"accepted_height":`...), event.AcceptedHeight, 10)
	return append(line, "}\n"...)
}
