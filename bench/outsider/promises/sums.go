package promises

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"outsider/cluster"
)

// treasurer gives the command's flags that sign for a founder's treasury.
func (s *script) treasurer(member int) []any {
	client, file := s.n.Clients[treasurers+member], fmt.Sprint("treasurer", member, ".key")
	cluster.Must(os.WriteFile(s.n.Path(file), fmt.Appendf(nil, "%x", client.Key.Seed()), 0o600))
	return []any{"--as", client.Sender.Number, "--key", file}
}

// moves requires that some commands raise an account's balance by just so many minor units.
func (s *script) moves(account int, want float64, what string, do func()) {
	balance := func() float64 { return s.n.Run("balance", account)["balance"].(float64) }
	before := balance()
	do()
	if got := balance() - before; got != want {
		s.note("wrong sum", fmt.Sprintf("%s paid %v minor units, and not %v", what, got, want))
	}
}

// sums holds the command to "Amounts" in docs/pay/paying.md, docs/pay/payroll.md, and "A refund" in docs/pay/recipes.md.
func (s *script) sums() {
	const from, to = treasuries + 1, treasuries + 2
	payer, payee := s.treasurer(1), s.treasurer(2)
	transfer := func(flags ...any) []any { return append(append([]any{"transfer"}, flags...), payer...) }
	batch := func(name, text string) []any {
		cluster.Must(os.WriteFile(s.n.Path(name), []byte(strings.ReplaceAll(text, "@", fmt.Sprintf("%d,%d", from, to))), 0o600))
		return transfer("--batch", name)
	}
	for amount, want := range map[string]float64{"2.50": 250, "2.5": 250, "3EUR": 300, "250minor": 250, "100": 0, "2.500": 0, "3USD": 0, "1,000": 0, "2.5minor": 0} {
		s.moves(to, want, "--amount "+amount, func() { s.n.Try(transfer("--from", from, "--to", to, "--amount", amount)...) })
	}
	for text, want := range map[string]float64{
		"from,to,amount\n@,1.00\n@,100\n":                         0,
		"from,to,amount_major\n@,1.00\n@,2\n":                     300,
		"\ufeffFrom,To,Amount_Minor\r\n@,100\r\n\r\n@,2\r\n":      102,
		"from,to,amount,currency\n@,1.00,EUR\n@,1.00,USD\n":       0,
		"from,to,amount,unit\n@,1.00,cents\n":                     0,
		fmt.Sprintf("from;to;amount\n%d;%d;1,25\n", from, to):     125,
		fmt.Sprintf("from;to;amount\n%d;%d;1.000,25\n", from, to): 0,
	} {
		s.moves(to, want, fmt.Sprintf("the batch %q", text), func() { s.n.Try(batch("batch.csv", text)...) })
	}

	payroll := append(batch("payroll.csv", "from,to,amount\n"+strings.Repeat("@,0.01\n", 50_000)), "--idempotency-key", "payroll")
	s.moves(to, 0, "a payroll with a wrong control sum", func() { s.n.Try(append(payroll, "--total", "499.99")...) })
	s.moves(to, 50_000, "a payroll that was killed again and again", func() {
		for range 20 {
			s.n.TryFor(s.draw(20, 600), payroll...)
		}
		s.n.Run(payroll...)
		s.n.Try(payroll...)
	})

	for range 5 {
		paid := s.n.Run(transfer("--from", from, "--to", to, "--amount", "7.00")...)["position"]
		refund := append([]any{"return", uint64(paid.(float64))}, payee...)
		s.moves(from, 700, "four returns at once and a fifth", func() {
			var all sync.WaitGroup
			for range 4 {
				all.Go(func() { s.n.TryFor(time.Minute, refund...) })
			}
			all.Wait()
			s.n.Try(refund...)
		})
	}
}
