package dashboard

import (
	"strconv"

	"rowena.example/snownet/client"
)

// Customers reads and shows accounts and amounts as the commands do. It must be safe for concurrent use.
type Customers interface {
	// FindAccount returns the account that text names as the argument of a command.
	FindAccount(text string) (uint64, error)
	// GetName and FormatAmount return "" if the network has no name or no unit for their argument.
	GetName(account uint32) string
	FormatAmount(minorUnits uint64) string
}

// noCustomers is the Customers of a network that has only indexes and minor units.
type noCustomers struct{}

func (noCustomers) FindAccount(text string) (uint64, error) { return strconv.ParseUint(text, 10, 32) }
func (noCustomers) GetName(uint32) string                   { return "" }
func (noCustomers) FormatAmount(uint64) string              { return "" }

func (d *Dashboard) readCustomers() (Customers, error) {
	if d.options.ReadCustomers == nil {
		return noCustomers{}, nil
	}
	return d.options.ReadCustomers()
}

// labels has the texts for the accounts and the amounts of one document.
type labels struct {
	Names   map[uint32]string `json:"names"`
	Amounts map[uint64]string `json:"amounts"`
}

func buildLabels(customers Customers, payments ...client.Payment) labels {
	built := labels{map[uint32]string{}, map[uint64]string{}}
	for _, payment := range payments {
		built.Names[payment.From], built.Names[payment.To] = customers.GetName(payment.From), customers.GetName(payment.To)
		built.Amounts[payment.Amount] = customers.FormatAmount(payment.Amount)
	}
	return built
}
