package credential

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostNameOfATLSURLHasNoTrailingDot(t *testing.T) {
	plain := NewOwner()
	secured := plain.SetAPITLS(true)
	require.Equal(t, "http://pay.example.:7401", plain.FormatAPIURL("pay.example.:7401"))
	require.Equal(t, "https://pay.example:7401", secured.FormatAPIURL("pay.example.:7401"))
	require.Equal(t, "https://[::1]:7401", secured.FormatAPIURL("[::1]:7401"))

	certificate, err := secured.IssueAPICertificate([]string{"pay.example."})
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(certificate.Certificate[0])
	require.NoError(t, err)
	require.NoError(t, leaf.VerifyHostname("pay.example"))
}
