package replay

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestGeneratedLoadOfAnyDirectoryLeavesCustomersAlone(t *testing.T) {
	t.Parallel()
	network, named := startFakeNetwork(t, 1, 40, 1e6), accountset.Set{{First: 0, Last: 2}, {First: 39, Last: 39}}
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	require.NoError(t, customers.Update(t.Context(), network.directory, func(mapping *customers.Mapping) (err error) {
		for account := range named.All() {
			err = errors.Join(err, mapping.AssignAccount(account, fmt.Sprint("customer ", account)))
		}
		return errors.Join(err, mapping.Save())
	}))
	other := otherDirectory{network, t.TempDir()}
	for index, directory := range []ledgerclient.Network{network, other, other} {
		if index == 2 {
			network.agents["agent"].local = host.NewLocal(host.Options{RootDirectory: t.TempDir()}) // The host is reinstalled.
		}
		summary, err := Run(t.Context(), directory, referenceShape)
		require.NoError(t, err)
		require.NoError(t, summary.Check())
	}
	for _, use := range network.listUses() {
		require.False(t, named.Contains(use.Payment.From) || named.Contains(use.Payment.To), "%+v", use)
	}
}

func TestGeneratedLoadEndsWhenAnImportNamesItsAccounts(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 40, 1e6)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	_, err := Run(t.Context(), network, Options{Rate: 10, Duration: time.Minute, ReportStart: func(time.Time) {
		_, err := openLedger(t, otherDirectory{network, t.TempDir()}).ExchangeCustomerAccounts(t.Context(), accountset.NewPrefix(1))
		require.NoError(t, err)
	}})
	require.ErrorContains(t, err, "named customers")
}
