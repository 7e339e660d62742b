<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>MSG-2</MsgId>
      <CreDtTm>2026-03-02T09:45:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>RTR-1</RtrId>
      <OrgnlEndToEndId>Invoice 17 &amp; 18</OrgnlEndToEndId>
      <OrgnlClrSysRef>4711</OrgnlClrSysRef>
      <RtrdIntrBkSttlmAmt Ccy="EUR">2.50</RtrdIntrBkSttlmAmt>
      <RtrRsnInf><Rsn><Cd>CUST</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
