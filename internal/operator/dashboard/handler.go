package dashboard

import (
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/webassets"
)

//go:embed page/*.html page/*.css page/*.js page/*.svg
var pageFiles embed.FS

// securityHeaders forbid inline code, other origins and framing. The Trusted Types directives make
// the browser refuse innerHTML and the like, so a name cannot become markup even through a bug.
var securityHeaders = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cross-Origin-Resource-Policy": "same-origin",
	"X-Content-Type-Options":       "nosniff",
	"Referrer-Policy":              "no-referrer",
	"Cache-Control":                "no-store",
}

func (d *Dashboard) newHandler() http.Handler {
	mux := http.NewServeMux()
	page, _ := fs.Sub(pageFiles, "page") // It fails only for an invalid path.
	mux.Handle("GET /", http.FileServerFS(page))
	for name, content := range map[string]string{
		"uplot.js": webassets.ChartScript, "uplot.css": webassets.ChartStylesheet,
		"uplot-license.txt": webassets.ChartLicense, "base.css": webassets.BaseStylesheet,
	} {
		mux.HandleFunc("GET /"+name, func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, name, time.Time{}, strings.NewReader(content))
		})
	}
	mux.HandleFunc("GET /api/overview", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(d.latest.Load().encodedOverview) // An error means that the browser has gone.
	})
	mux.HandleFunc("GET /api/node", d.serveNode)
	mux.HandleFunc("GET /api/transfer", d.serveTransfer)
	mux.HandleFunc("GET /api/account", d.serveAccount)
	mux.HandleFunc("GET /prometheus-targets", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, d.latest.Load().report.ListPrometheusTargets())
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for name, value := range securityHeaders {
			writer.Header().Set(name, value)
		}
		if err := d.checkOrigin(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		if err := checkQuery(request.URL); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

// queryParameters has the only query parameter of each JSON endpoint, or "" for none.
var queryParameters = map[string]string{"/api/overview": "", "/api/node": "name", "/api/transfer": "query", "/api/account": "query", "/prometheus-targets": ""}

// checkQuery refuses a query of which a JSON endpoint would ignore a part.
func checkQuery(target *url.URL) error {
	knownName, isEndpoint := queryParameters[target.Path]
	if !isEndpoint {
		return nil
	}
	query, err := url.ParseQuery(target.RawQuery)
	for name, values := range query {
		if name == "" || name != knownName || len(values) > 1 {
			return fmt.Errorf("query parameter %.40q is unknown or repeated; %s takes %s", name, target.Path, cmp.Or(knownName, "none"))
		}
	}
	return err
}

// checkOrigin refuses the requests that another site can make a browser send. DNS rebinding needs a
// name that the other site controls, so the Host header must be an IP address or a known name.
func (d *Dashboard) checkOrigin(request *http.Request) error {
	hostname := (&url.URL{Host: request.Host}).Hostname()
	isHostname := func(allowed string) bool { return strings.EqualFold(allowed, hostname) }
	if _, err := netip.ParseAddr(hostname); err != nil && !isHostname("localhost") && !slices.ContainsFunc(d.options.AllowedHosts, isHostname) {
		return fmt.Errorf("host name %q is not allowed; use an IP address or localhost, or name it with --allow-host", hostname)
	}
	site := request.Header.Get("Sec-Fetch-Site")
	if request.URL.Path != "/" && (site == "cross-site" || site == "same-site") { // Other sites may link to the page.
		return fmt.Errorf("a %s request is not allowed for %q", site, request.URL.Path)
	}
	// Browsers omit that header over plain HTTP, except to a loopback address. The page's own API requests name no source.
	source := cmp.Or(request.Header.Get("Origin"), request.Referer())
	if site == "" && source != "" && (strings.HasPrefix(request.URL.Path, "/api/") || request.URL.Path == "/prometheus-targets") {
		if parsed, err := url.Parse(source); err != nil || !strings.EqualFold(parsed.Host, request.Host) {
			return fmt.Errorf("a request from %.100q is not allowed for %q", source, request.URL.Path)
		}
	}
	return nil
}

func (d *Dashboard) serveNode(writer http.ResponseWriter, request *http.Request) {
	name, nodes := request.URL.Query().Get("name"), d.latest.Load().report.Nodes
	index := slices.IndexFunc(nodes, func(node inventory.NodeStatus) bool { return node.Name == name })
	if index < 0 {
		http.Error(writer, fmt.Sprintf("the network has no node %q", name), http.StatusNotFound)
		return
	}
	writeJSON(writer, nodes[index])
}

func (d *Dashboard) serveTransfer(writer http.ResponseWriter, request *http.Request) {
	latest := d.latest.Load()
	query, err := ledgerclient.ParseTransferQuery(request.URL.Query().Get("query"), latest.genesisHash)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	d.runLookup(writer, func(customers Customers) {
		report := ledgerclient.LookUpTransfer(request.Context(), d.httpClient, latest.report.Nodes, latest.genesisHash, query)
		var payments []client.Payment
		for _, outcome := range []*ledgerclient.TransferOutcome{report.Subject, report.Winner} {
			if outcome != nil {
				payments = append(payments, outcome.Payment)
			}
		}
		writeJSON(writer, struct {
			ledgerclient.TransferReport
			Labels labels `json:"labels"`
		}{report, buildLabels(customers, payments...)})
	})
}

// parseAccountQuery takes INDEX, INDEX@CURSOR, or "search:" and what the user has typed.
func parseAccountQuery(query string, customers Customers) (account uint32, after string, err error) {
	var index uint64
	if text, isSearch := strings.CutPrefix(query, "search:"); isSearch {
		index, err = customers.FindAccount(text)
	} else {
		query, after, _ = strings.Cut(query, "@")
		if index, err = strconv.ParseUint(query, 10, 32); err != nil {
			err = fmt.Errorf("%.40q is not the index of an account", query)
		}
	}
	if err == nil && index > math.MaxUint32 {
		err = fmt.Errorf("account %d does not exist", index)
	}
	return uint32(index), after, err
}

func (d *Dashboard) serveAccount(writer http.ResponseWriter, request *http.Request) {
	d.runLookup(writer, func(customers Customers) {
		index, after, err := parseAccountQuery(request.URL.Query().Get("query"), customers)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		latest := d.latest.Load()
		report, err := ledgerclient.LookUpAccount(request.Context(), d.httpClient, latest.report.Nodes, latest.genesisHash, index, after)
		if client.HasCode(err, client.CodeUnknownAccount) {
			http.Error(writer, fmt.Sprintf("account %d does not exist", index), http.StatusNotFound)
			return
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		payments := []client.Payment{{From: index, To: index, Amount: report.Account.Balance}}
		if report.Page != nil {
			for _, transfer := range report.Page.Transfers {
				payments = append(payments, transfer.Payment)
			}
		}
		writeJSON(writer, struct {
			ledgerclient.AccountReport
			Labels labels `json:"labels"`
		}{report, buildLabels(customers, payments...)})
	})
}

// runLookup calls lookUp, unless maxConcurrentLookups are in progress.
func (d *Dashboard) runLookup(writer http.ResponseWriter, lookUp func(Customers)) {
	select {
	case d.lookupSlots <- struct{}{}:
		defer func() { <-d.lookupSlots }()
		if customers, err := d.readCustomers(); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		} else {
			lookUp(customers)
		}
	default:
		http.Error(writer, fmt.Sprintf("%d look-ups are in progress; try again", maxConcurrentLookups), http.StatusTooManyRequests)
	}
}

func writeJSON(writer http.ResponseWriter, document any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(document) // An error means that the browser has gone.
}
