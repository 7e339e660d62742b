<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.02"><FIToFICstmrCdtTrf>
  <GrpHdr>
    <MsgId>SEPA2009-1</MsgId><CreDtTm>2026-03-02T09:30:00.120</CreDtTm><NbOfTxs>1</NbOfTxs>
    <TtlIntrBkSttlmAmt Ccy="EUR">12.50</TtlIntrBkSttlmAmt><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
  </GrpHdr>
  <CdtTrfTxInf>
    <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>SEPA2009-TX-1</TxId></PmtId>
    <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><AccptncDtTm>2026-03-02T09:30:00Z</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
    <Dbtr><Nm>Ada Lovelace</Nm></Dbtr><DbtrAcct><Id><IBAN>XT21000000000000003</IBAN></Id></DbtrAcct>
    <DbtrAgt><FinInstnId><BIC>HARBNL2AXXX</BIC></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BIC>QUAYIE2DXXX</BIC></FinInstnId></CdtrAgt>
    <Cdtr><Nm>Ben &amp; Sons</Nm></Cdtr><CdtrAcct><Id><IBAN>XT56000010000000003</IBAN></Id></CdtrAcct>
    <RmtInf><Strd><CdtrRefInf><Tp><CdOrPrtry><Cd>SCOR</Cd></CdOrPrtry></Tp><Ref>Rent for March</Ref></CdtrRefInf></Strd></RmtInf>
  </CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
