// Package console serves the web console, whose files are embedded in the binary.
package console

import (
	"cmp"
	"embed"

	"net/http"
)

//go:embed static
var embedded embed.FS

// contentSecurityPolicy allows only the console's own files and API. With Trusted
// Types required, the browser also refuses every attempt to parse a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Mux is the part of http.ServeMux that Register needs.
type Mux interface {
	HandleFunc(pattern string, serve func(http.ResponseWriter, *http.Request))
}

// Register serves the page at / and its files under /static/. They hold no data, so they need no token.
func Register(mux Mux) {
	serveFile := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, embedded, "static/"+cmp.Or(request.PathValue("file"), "index.html"))
	}
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /static/{file}", serveFile)
}
