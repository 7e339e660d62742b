<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
  <CstmrCdtTrfInitn>
    <GrpHdr>
      <MsgId>SUPPLIERS-2026-03</MsgId>
      <CreDtTm>2026-03-02T08:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <CtrlSum>42.50</CtrlSum>
      <InitgPty><Nm>Ada's Workshop</Nm></InitgPty>
    </GrpHdr>
    <PmtInf>
      <PmtInfId>MARCH</PmtInfId>
      <PmtMtd>TRF</PmtMtd>
      <ReqdExctnDt><Dt>2026-03-02</Dt></ReqdExctnDt>
      <Dbtr><Nm>Ada</Nm></Dbtr>
      <DbtrAcct><Id><Othr><Id>0:85</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>Invoice 31</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">12.50</InstdAmt></Amt>
        <Cdtr><Nm>Ben</Nm></Cdtr>
        <CdtrAcct><Id><Othr><Id>1:85</Id></Othr></Id></CdtrAcct>
        <RmtInf><Ustrd>Oak boards</Ustrd></RmtInf>
      </CdtTrfTxInf>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>Invoice 32</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">30.00</InstdAmt></Amt>
        <CdtrAcct><Id><Othr><Id>1:86</Id></Othr></Id></CdtrAcct>
      </CdtTrfTxInf>
    </PmtInf>
  </CstmrCdtTrfInitn>
</Document>
