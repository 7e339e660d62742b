<?xml version="1.0" encoding="UTF-8"?>
<Envelope xmlns="urn:swift:xsd:envelope">
  <AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
    <Fr><FIId><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></FIId></Fr>
    <To><FIId><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></FIId></To>
    <BizMsgIdr>H-pacs.008.001.08</BizMsgIdr><MsgDefIdr>pacs.008.001.08</MsgDefIdr><BizSvc>swift.cbprplus.02</BizSvc>
    <CreDt>2026-03-02T09:30:00+01:00</CreDt>
  </AppHdr>
  <p:Document xmlns:p="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><p:FIToFICstmrCdtTrf>
    <p:GrpHdr>
      <p:MsgId>CBPR-1</p:MsgId><p:CreDtTm>2026-03-02T09:30:00+01:00</p:CreDtTm><p:NbOfTxs>1</p:NbOfTxs>
      <p:SttlmInf><p:SttlmMtd>INDA</p:SttlmMtd></p:SttlmInf>
    </p:GrpHdr>
    <p:CdtTrfTxInf>
      <p:PmtId><p:InstrId>CBPR-1</p:InstrId><p:EndToEndId>Freight 88</p:EndToEndId><p:UETR>1d7c0b52-6f0e-4c57-9a41-3e5b8f20c6a1</p:UETR></p:PmtId>
      <p:PmtTpInf><p:SvcLvl><p:Cd>G001</p:Cd></p:SvcLvl></p:PmtTpInf>
      <p:IntrBkSttlmAmt Ccy="EUR">12.5</p:IntrBkSttlmAmt><p:IntrBkSttlmDt>2026-03-02</p:IntrBkSttlmDt>
      <p:InstdAmt Ccy="USD">13.75</p:InstdAmt><p:XchgRate>1.1</p:XchgRate><p:ChrgBr>SHAR</p:ChrgBr>
      <p:InstgAgt><p:FinInstnId><p:BICFI>HARBNL2AXXX</p:BICFI></p:FinInstnId></p:InstgAgt>
      <p:InstdAgt><p:FinInstnId><p:BICFI>QUAYIE2DXXX</p:BICFI></p:FinInstnId></p:InstdAgt>
      <p:Dbtr><p:Nm>Ada Lovelace</p:Nm><p:PstlAdr><p:StrtNm>Kade</p:StrtNm><p:TwnNm>Delft</p:TwnNm><p:Ctry>NL</p:Ctry></p:PstlAdr></p:Dbtr>
      <p:DbtrAcct><p:Id><p:IBAN>NL91ABNA0417164300</p:IBAN></p:Id></p:DbtrAcct>
      <p:DbtrAgt><p:FinInstnId><p:BICFI>HARBNL2AXXX</p:BICFI></p:FinInstnId></p:DbtrAgt>
      <p:DbtrAgtAcct><p:Id><p:IBAN>XT75000000000000001</p:IBAN></p:Id></p:DbtrAgtAcct>
      <p:CdtrAgt><p:FinInstnId><p:BICFI>QUAYIE2DXXX</p:BICFI></p:FinInstnId></p:CdtrAgt>
      <p:CdtrAgtAcct><p:Id><p:Othr><p:Id>1:1</p:Id></p:Othr></p:Id></p:CdtrAgtAcct>
      <p:Cdtr><p:Nm>Ben &amp; Sons</p:Nm><p:PstlAdr><p:AdrLine>1 The Quay</p:AdrLine><p:AdrLine>Cork</p:AdrLine></p:PstlAdr></p:Cdtr>
      <p:CdtrAcct><p:Id><p:IBAN>IE29AIBK93115212345678</p:IBAN></p:Id></p:CdtrAcct>
      <p:RmtInf><p:Ustrd>Rent for March</p:Ustrd></p:RmtInf>
    </p:CdtTrfTxInf>
  </p:FIToFICstmrCdtTrf></p:Document>
</Envelope>
