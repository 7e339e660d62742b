<?xml version="1.0" encoding="UTF-8"?>
<FedNowIncoming xmlns="urn:fednow:incoming:v001"><FedNowIncomingMessage><FedNowCustomerCreditTransfer>
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011000001</MmbId></ClrSysMmbId></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021000002</MmbId></ClrSysMmbId></FinInstnId></FIId></To>
    <BizMsgIdr>H-pacs.008.001.08</BizMsgIdr><MsgDefIdr>pacs.008.001.08</MsgDefIdr>
    <CreDt>2026-03-02T09:30:00+01:00</CreDt>
  </AppHdr>
  <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>202603020110000010000001</MsgId><CreDtTm>2026-03-02T04:30:00-05:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Cd>FDN</Cd></ClrSys></SttlmInf></GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>Order 9</EndToEndId><TxId>FN-TX-1</TxId><UETR>7b9e4f10-22ad-4e03-8c6d-5a0f93d1e7b4</UETR></PmtId>
      <PmtTpInf><LclInstrm><Prtry>FDNA</Prtry></LclInstrm><CtgyPurp><Prtry>CONS</Prtry></CtgyPurp></PmtTpInf>
      <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Ada Lovelace</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0:4</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011000001</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021000002</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Ben &amp; Sons</Nm></Cdtr><CdtrAcct><Id><Othr><Id>1:4</Id></Othr></Id></CdtrAcct>
      <RmtInf><Ustrd>Rent for March</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf></Document>
</FedNowCustomerCreditTransfer></FedNowIncomingMessage></FedNowIncoming>
