<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.02"><PmtRtr>
  <GrpHdr>
    <MsgId>SEPA2009-3</MsgId><CreDtTm>2026-03-02T12:00:00</CreDtTm><NbOfTxs>1</NbOfTxs>
    <TtlRtrdIntrBkSttlmAmt Ccy="EUR">12.50</TtlRtrdIntrBkSttlmAmt><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
  </GrpHdr>
  <TxInf>
    <RtrId>SEPA2009-RTR-1</RtrId><OrgnlGrpInf><OrgnlMsgId>TIDEWATER-4711</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.02</OrgnlMsgNmId></OrgnlGrpInf>
    <OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>SEPA2009-TX-1</OrgnlTxId>
    <OrgnlIntrBkSttlmAmt Ccy="EUR">12.50</OrgnlIntrBkSttlmAmt><RtrdIntrBkSttlmAmt Ccy="EUR">12.50</RtrdIntrBkSttlmAmt>
    <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn><AddtlInf>Paid by mistake</AddtlInf></RtrRsnInf>
    <OrgnlTxRef><Dbtr><Nm>Ada Lovelace</Nm></Dbtr><DbtrAcct><Id><IBAN>XT21000000000000003</IBAN></Id></DbtrAcct>
    <DbtrAgt><FinInstnId><BIC>HARBNL2AXXX</BIC></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BIC>QUAYIE2DXXX</BIC></FinInstnId></CdtrAgt>
    <Cdtr><Nm>Ben &amp; Sons</Nm></Cdtr><CdtrAcct><Id><IBAN>XT56000010000000003</IBAN></Id></CdtrAcct></OrgnlTxRef>
  </TxInf>
</PmtRtr></Document>
