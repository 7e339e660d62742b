package iso20022

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Every account has an IBAN: XT, two check digits, five digits for the processor and ten for the index. ISO 3166 leaves
// XT to private use, so no bank's own IBAN can be mistaken for one of these, and pay whoever happens to have its digits.
const ibanCountry = "XT"

var (
	ibanForm    = regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}$`)
	ownIBANForm = regexp.MustCompile(`^` + ibanCountry + `[0-9]{2}([0-9]{5})([0-9]{10})$`)
)

// IBAN returns an account's IBAN.
func IBAN(a ledger.Account) string {
	const countryAndZeros = "332900" // XT00, with each letter counted from A = 10
	number, remainder := fmt.Sprintf("%05d%010d", a.Processor, a.Index), 0
	for _, digit := range number + countryAndZeros {
		remainder = (10*remainder + int(digit-'0')) % 97
	}
	return fmt.Sprintf("%s%02d%s", ibanCountry, 98-remainder, number)
}

// accountOf reads an account of the ledger, as its IBAN or as processor:index. Any other account is not one, and no fault.
func accountOf(n node) (account ledger.Account, ours bool) {
	iban, other := n.at("Id/IBAN"), n.at("Id/Othr/Id")
	if iban.present() && other.present() {
		n.failf("give the account in one way only")
	}
	text := iban.optional()
	if len(text) < len(ibanCountry) || text[:len(ibanCountry)] != ibanCountry {
		account, err := ledger.ParseAccount(other.optional())
		return account, err == nil
	}
	if parts := ownIBANForm.FindStringSubmatch(text); parts != nil {
		processor, _ := strconv.ParseUint(parts[1], 10, 16) // one that is too large fails the comparison below
		index, _ := strconv.ParseUint(parts[2], 10, 32)
		account = ledger.Account{Processor: ledger.ProcessorID(processor), Index: uint32(index)}
	}
	if IBAN(account) != text {
		iban.rejectf(WrongAccount, "this IBAN has the wrong length or check digits")
	}
	return account, true
}

// settlementAccount returns the account that pays or is paid for a party, Dbtr or Cdtr. It is the party's own if the
// ledger has that. A bank that keeps its customers' accounts itself gives its own account here, as their agent's.
func settlementAccount(transaction node, party string) ledger.Account {
	account, ours := accountOf(transaction.at(party + "Acct"))
	if agents, agentsIsOurs := accountOf(transaction.at(party + "AgtAcct")); !ours {
		account, ours = agents, agentsIsOurs
	} else if agentsIsOurs && agents != account {
		transaction.at(party+"AgtAcct").rejectf(WrongAccount, "%sAcct is another account of the ledger; give only the one that is meant", party)
	}
	if !ours {
		transaction.at(party+"Acct").rejectf(WrongAccount,
			"give an account of the ledger here or in %sAgtAcct: an IBAN that begins with %s, or processor:index", party, ibanCountry)
	}
	return account
}

// checkAccounts refuses what a payment says of the ledger's accounts, and is not so.
func (r *reader) checkAccounts(transaction node, e *ledger.Entry) {
	settlement := r.header.at("SttlmInf/SttlmAcct")
	if account, ours := accountOf(settlement); ours && account != e.From && account != e.To && *transaction.fault == nil {
		settlement.failf("a payment is settled between %s and %s, which it names itself", e.From, e.To)
	}
	for _, name := range []string{"DbtrAcct", "DbtrAgtAcct", "CdtrAgtAcct", "CdtrAcct"} {
		n := transaction.at(name)
		if _, ours := accountOf(n); ours && n.child("Ccy") != nil && n.at("Ccy").word() != r.Currency.Code {
			n.at("Ccy").rejectf(wrongCurrency, "this account is in %s", r.Currency.Code)
		}
	}
}

func accountElement(name string, a ledger.Account) *element {
	return leaf(name+"/Id/Othr/Id", a.String())
}
