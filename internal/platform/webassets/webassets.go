// Package webassets embeds the files that the dashboard and the HTML report
// share, so that neither makes a request to another origin. Each string is
// safe to inline in a script or style element.
package webassets

import _ "embed" // Required by the go:embed directives.

// ChartScript is the uPlot library, which defines the global uPlot.
//
//go:embed uplot/uPlot.iife.min.js
var ChartScript string

// ChartStylesheet is the stylesheet that ChartScript requires.
//
//go:embed uplot/uPlot.min.css
var ChartStylesheet string

// ChartLicense is uPlot's MIT licence, which must accompany every copy of ChartScript.
//
//go:embed uplot/LICENSE
var ChartLicense string

// BaseStylesheet defines the light and dark colors, the typography and the
// common components. It must follow ChartStylesheet, which it overrides.
//
//go:embed base.css
var BaseStylesheet string
