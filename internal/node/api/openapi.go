package api

import (
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"rowena.example/snownet/client"
)

const (
	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"

	apiDescription = "The HTTP API of one snownet validator. Amounts, balances, nonces and references are decimal strings. " +
		"Every JSON answer has accepted_height. A transfer's signature is Ed25519 over 44 bytes: the ASCII tag SNT1, " +
		"the first 16 bytes of the genesis hash, from (4 bytes), to (4), amount (8) and nonce (8), all big-endian. " +
		"With a reference other than 0, the first 20 bytes are the tag SNT2, the first 8 bytes of the genesis hash and the reference (8). " +
		"A transfer to an opened account, an opening and a key replacement sign SNT3, SNA1 and SNK1, the first 8 bytes of the genesis hash, and the SHA-256 of from, to, amount, nonce, reference and public_key."
)

func nameSchema(schemaType reflect.Type, hint string) string {
	if name := huma.DefaultSchemaNamer(schemaType, hint); name != "ApiError" {
		return name
	}
	return "Error"
}

// markDecimalStrings corrects the schema of each field with the ",string" option, which huma ignores.
func markDecimalStrings(schemas huma.Registry) {
	for name, schema := range schemas.Map() {
		for _, field := range reflect.VisibleFields(schemas.TypeFromRef("#/components/schemas/" + name)) {
			if property, _, isString := strings.Cut(field.Tag.Get("json"), ",string"); isString {
				schema.Properties[property] = &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9]+$", Description: field.Tag.Get("doc")}
			}
		}
	}
}

// describeAccountChanges adds the kind to the schema of a submitted transfer, which then needs no to and may need no amount.
func describeAccountChanges(transfer *huma.Schema, schemas huma.Registry) {
	schema := schemas.SchemaFromRef(transfer.Ref)
	schema.Properties["kind"] = &huma.Schema{
		Type: huma.TypeString, Enum: []any{client.KindOpenAccount, client.KindSetKey},
		Description: "Absent in a transfer, which needs to and amount, and public_key if to is an opened account. open_account needs public_key and amount, and set_key only public_key.",
	}
	schema.Required = slices.DeleteFunc(schema.Required, func(name string) bool { return name == "to" || name == "amount" })
}

func getSchema[T any](schemas huma.Registry) *huma.Schema {
	return schemas.Schema(reflect.TypeFor[T](), true, "")
}

func describeGet(path, operationID, summary string) huma.Operation {
	return huma.Operation{Method: http.MethodGet, Path: path, OperationID: operationID, Summary: summary}
}

func describeQuery(name, valueType, description string) *huma.Param {
	return &huma.Param{Name: name, In: "query", Description: description, Schema: &huma.Schema{Type: valueType}}
}

func describePosition() *huma.Param {
	field, _ := reflect.TypeFor[ReadParameters]().FieldByName("Position")
	return describeQuery(field.Tag.Get("query"), huma.TypeString, field.Tag.Get("doc"))
}

func describeContent(contentType string, schema *huma.Schema) map[string]*huma.MediaType {
	return map[string]*huma.MediaType{contentType: {Schema: schema}}
}

func describeResponses(schemas huma.Registry, description, contentType string, schema *huma.Schema) map[string]*huma.Response {
	return map[string]*huma.Response{
		"200":     {Description: description, Content: describeContent(contentType, schema)},
		"default": {Description: "Error", Content: describeContent(jsonType, getSchema[apiError](schemas))},
	}
}

func describeOneOrBatch(member *huma.Schema) *huma.Schema {
	return &huma.Schema{OneOf: []*huma.Schema{member, {Type: huma.TypeArray, Items: member, MinItems: new(1), MaxItems: new(maxBatchSize)}}}
}

func describePostTransfers(schemas huma.Registry) *huma.Operation {
	return &huma.Operation{
		Method: http.MethodPost, Path: "/v1/transfers", OperationID: "submitTransfers", Summary: "Submit one transfer or a batch.",
		Description: "If one member of a batch is invalid, none is submitted, and the error has its index. " +
			"If the node refuses or abandons some members, the 429 or 503 error has one result for each, and those that are pending may still take effect. " +
			"A resubmission never pays twice.",
		Parameters:  []*huma.Param{describeQuery("wait", huma.TypeString, "How long to wait for the decisions, such as 2s or 500ms. At most 30s; the default is 0s."), describePosition()},
		RequestBody: &huma.RequestBody{Required: true, Content: describeContent(jsonType, describeOneOrBatch(getSchema[client.Transfer](schemas)))},
		Responses:   describeResponses(schemas, "One result, or one for each member of the batch, in order.", jsonType, describeOneOrBatch(getSchema[client.Result](schemas))),
	}
}

func describeStreamTransfers(schemas huma.Registry) *huma.Operation {
	return &huma.Operation{
		Method: http.MethodPost, Path: "/v1/transfers/stream", OperationID: "streamTransfers", Summary: "Submit transfers on a full-duplex stream.",
		Description: "The request has one transfer a line, and a blank line asks for a heartbeat. Each transfer gets one answer, as soon as it is decided or refused. " +
			"The response is never silent for more than 100 ms while an answer is due, or idle_heartbeat otherwise. If it ends, the unanswered transfers may still take effect.",
		Parameters:  []*huma.Param{describeQuery("idle_heartbeat", huma.TypeString, "Time between heartbeats while no answer is due, from 1s (the default) to 60s."), describePosition()},
		RequestBody: &huma.RequestBody{Required: true, Content: describeContent(ndjsonType, getSchema[client.Transfer](schemas))},
		Responses:   describeResponses(schemas, "One event a line.", ndjsonType, getSchema[client.StreamEvent](schemas)),
	}
}

func describeStreamBlocks(schemas huma.Registry) *huma.Operation {
	operation := describeGet("/v1/blocks", "streamBlocks", "Stream accepted blocks in order, waiting for those that are not accepted yet.")
	operation.Parameters = []*huma.Param{
		describeQuery("from", huma.TypeInteger, "First height. The default is 1."),
		describeQuery("to", huma.TypeInteger, "Last height. Without it, or with 0, the stream has no end."),
		describeQuery("headers_only", huma.TypeBoolean, "Omit transfers and roster changes."),
		describeQuery("min_height", huma.TypeInteger, "Wait up to 2 s for this accepted height, then answer 503."),
		describePosition(),
	}
	operation.Responses = describeResponses(schemas, "One block or header a line. If the node ends the stream early, the last line is an error.", ndjsonType,
		&huma.Schema{OneOf: []*huma.Schema{getSchema[client.Block](schemas), getSchema[client.BlockHeader](schemas), getSchema[apiError](schemas)}})
	return &operation
}

func describeMetrics() *huma.Operation {
	operation := describeGet("/metrics", "getMetrics", "Read the Prometheus metrics.")
	operation.Responses = map[string]*huma.Response{
		"200": {Description: "Prometheus text format.", Content: describeContent("text/plain", &huma.Schema{Type: huma.TypeString})},
	}
	return &operation
}
