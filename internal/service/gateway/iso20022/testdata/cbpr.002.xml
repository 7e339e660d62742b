<?xml version="1.0" encoding="UTF-8"?>
<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
  <Fr><FIId><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></FIId></Fr>
  <To><FIId><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></FIId></To>
  <BizMsgIdr>H-pacs.002.001.10</BizMsgIdr><MsgDefIdr>pacs.002.001.10</MsgDefIdr><BizSvc>swift.cbprplus.02</BizSvc>
  <CreDt>2026-03-02T09:30:00+01:00</CreDt>
</AppHdr>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
  <GrpHdr><MsgId>CBPR-2</MsgId><CreDtTm>2026-03-02T08:30:01+00:00</CreDtTm></GrpHdr>
  <TxInfAndSts>
    <OrgnlGrpInf><OrgnlMsgId>CBPR-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
    <OrgnlInstrId>CBPR-1</OrgnlInstrId><OrgnlEndToEndId>Freight 88</OrgnlEndToEndId><OrgnlUETR>1d7c0b52-6f0e-4c57-9a41-3e5b8f20c6a1</OrgnlUETR>
    <TxSts>ACSP</TxSts>
  </TxInfAndSts>
</FIToFIPmtStsRpt></Document>
