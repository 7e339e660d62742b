<?xml version="1.0" encoding="UTF-8"?>
<FedNowIncoming xmlns="urn:fednow:incoming:v001"><FedNowIncomingMessage><FedNowPaymentStatus>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021000002</MmbId></ClrSysMmbId></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011000001</MmbId></ClrSysMmbId></FinInstnId></FIId></To>
    <BizMsgIdr>H-pacs.002.001.10</BizMsgIdr><MsgDefIdr>pacs.002.001.10</MsgDefIdr>
    <CreDt>2026-03-02T09:30:00+01:00</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
    <GrpHdr><MsgId>202603020110000010000002</MsgId><CreDtTm>2026-03-02T04:30:00-05:00</CreDtTm></GrpHdr>
    <TxInfAndSts>
      <OrgnlGrpInf><OrgnlMsgId>202603020110000010000001</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
      <OrgnlEndToEndId>Order 9</OrgnlEndToEndId><OrgnlTxId>FN-TX-1</OrgnlTxId><OrgnlUETR>7b9e4f10-22ad-4e03-8c6d-5a0f93d1e7b4</OrgnlUETR>
      <TxSts>ACTC</TxSts>
    </TxInfAndSts>
  </FIToFIPmtStsRpt></Document>
</FedNowPaymentStatus></FedNowIncomingMessage></FedNowIncoming>
