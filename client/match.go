package client

import (
	"errors"
	"fmt"

	"rowena.example/snownet/internal/chain"
)

// An answer counts only if it names what was asked for. A cache or a proxy that mixes up its connections can deliver another.

// errForeignAnswer is no *Error, since the request may have taken effect.
var errForeignAnswer = errors.New("the answer belongs to another request")

func (r *Result) belongsTo(payment Payment) bool {
	answered, _, err := chain.ParseID(r.ID, chain.Hash{})
	return err == nil && Payment(answered) == payment
}

// matchAnswer returns answer and err, unless err is nil and the field fieldName of answer has another value than expected.
func matchAnswer[T any, V comparable](answer T, err error, fieldName string, value, expected V) (T, error) {
	if err == nil && value != expected {
		return *new(T), fmt.Errorf("%w: its %s is %v, expected %v", errForeignAnswer, fieldName, value, expected)
	}
	return answer, err
}
