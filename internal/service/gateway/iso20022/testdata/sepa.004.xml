<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>
  <GrpHdr>
    <MsgId>SEPA-3</MsgId><CreDtTm>2026-03-02T12:00:00</CreDtTm><NbOfTxs>1</NbOfTxs>
    <TtlRtrdIntrBkSttlmAmt Ccy="EUR">12.50</TtlRtrdIntrBkSttlmAmt><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
  </GrpHdr>
  <TxInf>
    <RtrId>SEPA-RTR-1</RtrId><OrgnlGrpInf><OrgnlMsgId>TIDEWATER-4711</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
    <OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>SEPA-TX-1</OrgnlTxId>
    <OrgnlIntrBkSttlmAmt Ccy="EUR">12.50</OrgnlIntrBkSttlmAmt><RtrdIntrBkSttlmAmt Ccy="EUR">12.50</RtrdIntrBkSttlmAmt>
    <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn><AddtlInf>Paid by mistake</AddtlInf></RtrRsnInf>
    <OrgnlTxRef><DbtrAcct><Id><IBAN>XT48000000000000002</IBAN></Id></DbtrAcct>
    <DbtrAgt><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></CdtrAgt>
    <CdtrAcct><Id><IBAN>XT83000010000000002</IBAN></Id></CdtrAcct></OrgnlTxRef>
  </TxInf>
</PmtRtr></Document>
