package trace

import (
	"slices"
	"strings"

	"rowena.example/snownet/internal/load/tabular"
)

// The columns that follow those which an export shares with a trace.
const (
	columnFromBank = columnPaymentID + 1 + iota
	columnToBank
)

// exportColumns has the usual header names.
var exportColumns = []tabular.Column{
	columnTime: {Optional: true, Option: "--time-column", Names: []string{
		"timestamp", "time", "time_ms", "timestamp_ms", "date", "datetime", "created", "created_at", "booked_at", "posted_at", "block_timestamp",
	}},
	columnFrom: {Option: "--from-column", Names: []string{
		"from", "sender", "payer", "source", "from_account", "source_account", "debit_account", "debtor", "from_address", "nameOrig",
	}},
	columnTo: {Option: "--to-column", Names: []string{
		"to", "receiver", "recipient", "payee", "destination", "to_account", "destination_account", "credit_account", "creditor", "beneficiary",
		"to_address", "nameDest",
	}},
	columnAmount: {Option: "--amount-column", Names: []string{"amount", "value", "sum"}},
	columnNonce:  {Optional: true, Names: []string{"nonce"}},
	columnPaymentID: {Optional: true, IsRanked: true, Names: []string{
		"payment_id", "transaction_id", "txn_id", "tx_id", "transaction_hash", "hash", "end_to_end_id", "id", "reference",
	}},
	columnFromBank: {Optional: true},
	columnToBank:   {Optional: true},
}

// layout is what the header of a public data set says about its rows. An option overrides it.
type layout struct {
	name string
	// signature is the header names that identify the layout.
	signature []string
	// columns replaces Names and After of some columns. One without Names is left out.
	columns  map[int]tabular.Column
	timeUnit string
	scale    int
	// ignoresCase is set if names that differ only in letter case are one account.
	ignoresCase bool
	// In the rows that match reversed, the money flows to the sender column's account.
	reversed string
	// The rows that match failed moved no money.
	failed string
	// note tells the user how the layout is read.
	note string
}

var layouts = []layout{
	{
		name: "PaySim", signature: []string{"step", "type", "nameOrig", "nameDest"},
		columns: map[int]tabular.Column{columnTime: {Names: []string{"step"}}}, timeUnit: "h", reversed: "type=CASH_IN",
		note: "a step is an hour, and a CASH_IN row pays nameOrig",
	},
	{
		name: "IBM AML", signature: []string{"From Bank", "To Bank", "Amount Paid", "Payment Currency", "Receiving Currency"},
		columns: map[int]tabular.Column{
			columnFrom:     {Names: []string{"Account", "From Account"}, After: "From Bank"},
			columnTo:       {Names: []string{"Account", "Account.1", "To Account"}, After: "To Bank"},
			columnAmount:   {Names: []string{"Amount Paid"}},
			columnFromBank: {Names: []string{"From Bank"}},
			columnToBank:   {Names: []string{"To Bank"}},
		},
		note: "a customer's name is BANK/ACCOUNT, and the amount is Amount Paid",
	},
	{
		name: "Ethereum ETL token transfers", signature: []string{"token_address", "from_address", "to_address", "value"},
		ignoresCase: true, note: "value is in the token's smallest unit, unless --scale gives the token's decimals",
	},
	{
		name: "Ethereum ETL transactions", signature: []string{"from_address", "to_address", "value", "gas_price"},
		columns: map[int]tabular.Column{columnNonce: {}}, scale: 18, ignoresCase: true, failed: "receipt_status=0",
		note: "amounts are in ether, without gas fees, and each transaction gets a new nonce",
	},
}

// detectLayout returns the first layout whose signature a header of input has, or the zero layout.
func detectLayout(input inputFile) layout {
	for _, candidate := range layouts {
		var columns []tabular.Column
		for _, name := range candidate.signature {
			columns = append(columns, tabular.Column{Names: []string{name}})
		}
		if input.openTable(columns, func(*tabular.Reader) error { return nil }) == nil {
			return candidate
		}
	}
	return layout{}
}

// isCurrencyHeader reports whether a normalized header name, such as "paymentcurrency", may say which
// unit a row's amount has.
func isCurrencyHeader(name string) bool {
	containsWord := func(word string) bool { return strings.Contains(name, word) }
	return slices.Contains([]string{"cur", "curr", "asset", "token", "tokenaddress", "coin", "devise", "moneda", "valuta"}, name) ||
		slices.ContainsFunc([]string{"currency", "ccy", "währung", "waehrung"}, containsWord) && !containsWord("rate")
}
