package iso20022

import (
	"strings"
	"testing"
)

func TestARecallsControlSumIsCheckedOrRefused(t *testing.T) {
	const amount = `<OrgnlIntrBkSttlmAmt Ccy="EUR">40</OrgnlIntrBkSttlmAmt>`
	for c, taken := range map[[2]string]bool{{"40", amount}: true, {"77", amount}: false, {"77", ""}: false} {
		text := strings.NewReplacer("<Undrlyg>", "<CtrlData><NbOfTxs>1</NbOfTxs><CtrlSum>"+c[0]+"</CtrlSum></CtrlData><Undrlyg>",
			"<CxlRsnInf>", c[1]+"<CxlRsnInf>").Replace(sample(t, "camt.056"))
		if _, fault := scheme.Read([]byte(text), now); taken != (fault == nil) || !taken && !strings.Contains(fault.Error(), "CtrlSum") {
			t.Errorf("%q gives %v", c, fault)
		}
	}
}
