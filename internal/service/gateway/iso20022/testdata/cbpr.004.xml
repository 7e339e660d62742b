<?xml version="1.0" encoding="UTF-8"?>
<Envelope xmlns="urn:swift:xsd:envelope">
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>H-pacs.004.001.09</BizMsgIdr><MsgDefIdr>pacs.004.001.09</MsgDefIdr><BizSvc>swift.cbprplus.02</BizSvc>
    <CreDt>2026-03-02T09:30:00+01:00</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>
    <GrpHdr><MsgId>CBPR-3</MsgId><CreDtTm>2026-03-02T12:00:00+00:00</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>INDA</SttlmMtd></SttlmInf></GrpHdr>
    <TxInf>
      <OrgnlGrpInf><OrgnlMsgId>CBPR-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
      <OrgnlEndToEndId>Freight 88</OrgnlEndToEndId><OrgnlUETR>1d7c0b52-6f0e-4c57-9a41-3e5b8f20c6a1</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">12.5</RtrdIntrBkSttlmAmt><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><ChrgBr>SHAR</ChrgBr>
      <RtrChain><Dbtr><Pty><Nm>Ben &amp; Sons</Nm></Pty></Dbtr><Cdtr><Pty><Nm>Ada Lovelace</Nm></Pty></Cdtr></RtrChain>
      <RtrRsnInf><Rsn><Cd>CUST</Cd></Rsn><AddtlInf>Paid by mistake</AddtlInf></RtrRsnInf>
    </TxInf>
  </PmtRtr></Document>
</Envelope>
