package iso20022

import (
	"errors"
	"fmt"
	"io"

	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Directory has the settlement account of each bank, by its BIC. A BIC of eight characters stands for every branch that has no row.
type Directory map[string]ledger.Account

// ParseDirectory reads a CSV with the columns bic and account.
func ParseDirectory(text []byte) (Directory, error) {
	table, err := sheet.NewStrict(text, []string{"bic", "account", "name"}, 2)
	if err != nil {
		return nil, err
	}
	for d := (Directory{}); ; {
		cells, err := table.Next()
		switch {
		case errors.Is(err, io.EOF) && len(d) > 0:
			return d, nil
		case errors.Is(err, io.EOF):
			return nil, errors.New("there are no rows under a heading such as bic,account")
		case err != nil:
			return nil, err
		}
		bic := cells[0]
		if _, repeated := d[bic]; repeated || !schema["BIC"].valid(bic) {
			return nil, table.At(fmt.Errorf("%.20q is no BIC in capitals, or is listed already", bic))
		}
		if d[bic], err = ParseCell(cells[1]); err != nil {
			return nil, table.At(err)
		}
	}
}

// institution is how many characters a BIC has without its branch.
const institution = 8

// HasRow reports whether a BIC has a row of its own, and not just its head office's.
func (d Directory) HasRow(bic string) bool {
	_, listed := d.accountOf(bic)
	_, own := d[bic]
	return own || listed && (len(bic) == institution || bic[institution:] == "XXX")
}

func (s *Scheme) mayGetARow(transaction node, party string) bool {
	return s.Unfinished && !s.Directory.HasRow(bicOf(transaction.quiet(), party).optional())
}

func (d Directory) accountOf(bic string) (account ledger.Account, listed bool) {
	if len(bic) == institution {
		bic += "XXX" // its head office
	}
	if account, listed = d[bic]; !listed && len(bic) > institution {
		account, listed = d[bic[:institution]]
	}
	return account, listed
}

func bicOf(transaction node, party string) node {
	return transaction.at(party + "Agt/FinInstnId/BICFI")
}

// isRouted reports whether a party has only an account that its bank keeps itself, and that bank's BIC.
func isRouted(transaction node, party string) bool {
	own := transaction.at(party + "Acct")
	_, ours := accountOf(own)
	return own.present() && !ours && !transaction.at(party+"AgtAcct").present() && bicOf(transaction, party).present()
}

// route returns the settlement account for such a party.
func (d Directory) route(transaction node, party string) ledger.Account {
	if iban := transaction.at(party + "Acct/Id/IBAN"); iban.present() && !checksOut(iban.optional()) {
		iban.rejectf(WrongAccount, wrongIBAN)
	}
	bic := bicOf(transaction, party).optional()
	account, listed := d.accountOf(bic)
	if !listed {
		transaction.at(party+"Acct").rejectf(WrongAccount,
			"this is no account of the ledger, and the gateway's --directory lacks %.11q; give %sAgtAcct, or list that bank", bic, party)
	}
	return account
}

// Bank returns all that Judge reads of a payment's details.
func (d *Details) Bank() (bic string, routed bool) {
	n := node{element: d.root}.quiet()
	return bicOf(n, "Cdtr").optional(), isRouted(n, "Cdtr")
}

// Judge says whether a payment to a customer has gone to the account that is listed for its bank. It does not decide on a bank that
// is not listed, nor against an account that the payment names itself.
func (d Directory) Judge(p *Payment) (right, decided bool) {
	bic, routed := p.Details.Bank()
	account, listed := d.accountOf(bic)
	return account == p.To, listed && (account == p.To || routed)
}
