package api

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// listQueryParameters returns the names of the query parameters of each operation, by its router pattern.
func listQueryParameters(document *huma.OpenAPI) map[string][]string {
	namesByPattern := map[string][]string{}
	for path, item := range document.Paths {
		for _, operation := range []*huma.Operation{item.Get, item.Post} {
			if operation == nil {
				continue
			}
			var names []string
			for _, parameter := range operation.Parameters {
				if parameter.In == "query" {
					names = append(names, parameter.Name)
				}
			}
			namesByPattern[operation.Method+" "+path] = names
		}
	}
	return namesByPattern
}

// checkQuery refuses a query of which the handler would ignore a part.
func (s *Server) checkQuery(request *http.Request) error {
	if request.URL.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newMalformedError("invalid query: %.200v", err)
	}
	_, pattern := s.router.Handler(request)
	knownNames, isOperation := s.queryParameters[pattern]
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch values := query[name]; {
		case isOperation && !slices.Contains(knownNames, name):
			return newMalformedError("query parameter %.40q is unknown; %s takes %s", name, pattern, cmp.Or(strings.Join(knownNames, ", "), "none"))
		case len(values) > 1:
			return newMalformedError("query parameter %.40q is repeated", name)
		case values[0] == "":
			return newMalformedError("query parameter %.40q is empty; give it a value or omit it", name)
		}
	}
	return nil
}
