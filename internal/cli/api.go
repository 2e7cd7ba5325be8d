package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/api"
	"github.com/tombola-live/tombola/internal/transport/proxies"
)

type apiCommand struct {
	Listen  string   `help:"Address to serve on. One that is not loopback needs a certificate, or --behind." default:"127.0.0.1:7310" env:"TOMBOLA_API_LISTEN" placeholder:"HOST:PORT"`
	TLSCert string   `help:"Serve HTTPS with this certificate chain, in PEM." and:"tls" env:"TOMBOLA_API_TLS_CERT" placeholder:"FILE"`
	TLSKey  string   `help:"Its private key." and:"tls" env:"TOMBOLA_API_TLS_KEY" placeholder:"FILE"`
	Behind  []string `help:"Addresses or ranges of the proxies that serve HTTPS for it. It takes calls only from those." env:"TOMBOLA_API_BEHIND" placeholder:"CIDR"`
	Access
}

type apiResult struct {
	URL string `json:"api_url"`
}

func (r apiResult) Print(w io.Writer) {
	fmt.Fprintf(w, "The API is at %s, and describes itself at /openapi.json.\nMake a token with `tombola token create`. Ctrl-C stops the API.\n", r.URL)
}

func (c apiCommand) Run(ctx context.Context, w io.Writer) error {
	behind, err := proxies.Parse("--behind", c.Behind)
	if err != nil {
		return usageError{err}
	}
	config := api.Config{Tokens: api.Tokens(c.folder().Tokens()), AccountKey: c.folder().AccountKey, Listen: c.Listen, Behind: behind}
	if c.TLSCert != "" {
		certificate, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
		if err != nil {
			return misuse("--tls-cert and --tls-key must be a certificate and its key, in PEM: %w", err)
		}
		config.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	}
	return c.asAdmin(ctx, func(_ context.Context, ledger caller) error {
		config.Network, config.Admin = ledger.Network, ledger.ID
		server, err := api.Open(config)
		if err != nil {
			return err
		}
		if err = c.print(w, apiResult{server.URL()}); err == nil {
			server.Run(ctx)
		}
		return err
	})
}

type tokenCommands struct {
	Create tokenCreate `cmd:"" help:"Make a token, and print it once."`
	List   tokenList   `cmd:"" help:"List tokens, without their secrets."`
	Revoke tokenRevoke `cmd:"" help:"Revoke a token, and all that descend from it, from their next request."`
	Rotate tokenRotate `cmd:"" help:"Replace a token's secret, and keep the tokens that it made. Revoke one that has leaked."`
}

// TokenFolder holds the flags of a command on tokens, which needs no running node.
type TokenFolder struct {
	Location
	Output
}

// with refuses a folder that no API could be serving, since a token there would open nothing.
func (f TokenFolder) with(w io.Writer, do func(api.Tokens) (printable, error)) error {
	if _, err := f.network(); err != nil {
		return err
	}
	result, err := do(api.Tokens(f.folder().Tokens()))
	return f.printOrFail(w, result, err)
}

type tokenCreate struct {
	Name    name      `arg:"" help:"What to call it."`
	Scopes  []string  `help:"Any of read, channels, moderate, accounts, money and tokens." required:"" placeholder:"SCOPE"`
	Account name      `help:"The only account that it reaches. The ledger is asked whether it exists."`
	Expires time.Time `help:"Refuse it from this time on, such as 2027-01-05T09:00:00Z." placeholder:"TIME"`
	Access
}

type tokenResult api.Token

func (r tokenResult) Print(w io.Writer) {
	lines(w, "Name", r.Name, "Scopes", strings.Join(r.Scopes, ","), "Account", r.Account, "Expires", expiry(r.Expires), "Token", r.Secret)
	fmt.Fprintln(w, "\nThe token is secret, and cannot be shown again.")
}

func expiry(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.Format(time.RFC3339)
}

func (c tokenCreate) Run(ctx context.Context, w io.Writer) error {
	token := api.Token{Name: string(c.Name), Scopes: c.Scopes, Account: string(c.Account), Expires: c.Expires}
	return TokenFolder{c.Location, c.Output}.with(w, func(tokens api.Tokens) (_ printable, err error) {
		if c.Account == "" {
			token, err = tokens.Create(token)
			return tokenResult(token), err
		}
		err = c.asAdmin(ctx, func(ctx context.Context, ledger caller) (err error) {
			token, err = tokens.Grant(ctx, ledger, token)
			return err
		})
		return tokenResult(token), err
	})
}

type tokenList struct{ TokenFolder }

type tokensResult api.TokenList

func (r tokensResult) Print(w io.Writer) {
	fmt.Fprintln(w, "TOKEN\tSCOPES\tACCOUNT\tCREATED\tEXPIRES\tMAKER")
	for _, t := range r.Tokens {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", t.Name, strings.Join(t.Scopes, ","), t.Account, t.Created.Format(time.RFC3339), expiry(t.Expires), maker(t))
	}
}

// maker names a token's. Words in brackets are no token's name.
func maker(t api.Token) string {
	if t.MakerUnknown {
		return "(unknown)"
	}
	return cmp.Or(t.Maker, "(command line)")
}

func (c tokenList) Run(w io.Writer) error {
	return c.with(w, func(tokens api.Tokens) (printable, error) {
		list, err := tokens.List()
		return tokensResult(list), err
	})
}

type tokenRevoke struct {
	Name name `arg:"" help:"The token's name."`
	TokenFolder
}

type revokedTokens struct {
	deletedResult
	Descendants []string `json:"descendants"`
}

func (r revokedTokens) Print(w io.Writer) {
	if r.deletedResult.Print(w); len(r.Descendants) > 0 {
		fmt.Fprintf(w, "So are the tokens that descend from it: %s.\n", strings.Join(r.Descendants, ", "))
	}
}

func (c tokenRevoke) Run(w io.Writer) error {
	return c.with(w, func(tokens api.Tokens) (printable, error) {
		descendants, err := tokens.Revoke(string(c.Name))
		return revokedTokens{deletedResult{string(c.Name)}, descendants}, err
	})
}

type tokenRotate struct {
	Name name `arg:"" help:"The token's name."`
	TokenFolder
}

func (c tokenRotate) Run(w io.Writer) error {
	return c.with(w, func(tokens api.Tokens) (printable, error) {
		token, err := tokens.Rotate(string(c.Name))
		return tokenResult(token), err
	})
}
